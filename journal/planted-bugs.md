# Showing that the checks can fail

## The problem
A checker that has only ever said "ok" may be blind. We plant bugs and demand that a *named* check breaks, since a run
that merely crashes has caught nothing. The bugs are patches, so the shipped code has no switch for them. At first they carried no
context lines, so that they would seldom go stale. [That was a mistake](bug-z1-planted-bugs-stopped-early.md).

## A disk that forgets
This rig has since been replaced by [a disk that needs no patch](a-disk-that-loses-writes.md).

Killing a process does not lose its unsynced writes, so a receipt before fsync is invisible to `kill-all`.

| Option | Verdict |
|---|---|
| A preloaded library that holds writes back | A chip empties the environment, exactly so that this cannot be done |
| A device-mapper or FUSE disk | Closest to the truth, but needs root or a kernel module wherever it runs. Not tried |
| **Two functions of the C library, replaced at link time in the scratch copy** | Works anywhere, and the log's own code is untouched |

The control runs on the same disk, and so also shows that the real log loses nothing there. Only the log's frames pass
through it: the head and checkpoints are written and renamed by other calls, and their syncs remain untested by it.

## Wrong guesses
- The first form of that bug moved the fsync before the write. The checker did fail the run, but on `releases-arrive`
  (6 of 8 lost), not on `acknowledged-counted`. Our reading is that each segment's last frame was then never synced, so
  all three logs were damaged and set aside. That is another bug. The patch now tells Raft early and changes nothing
  else, and the disk is slow to sync so that a cut finds a write under way.
- With a sync of 25 ms and four cuts, three runs lost 17, 0 and 21 acknowledged uploads: one miss in three. The rig also
  made a real fsync after its data was already safe, which on a busy disk we suspect was most of the time. It now takes
  60 ms, makes no real one, and there are seven cuts. Five of six runs then lost 29 to 48. In the sixth the group noticed
  a loss, apparently of a close that was already logged, and reported its slots lost. So no slot now closes between cuts,
  and six runs of six lost 38 to 52.
- We expected redrawn noise to show in a calm run with many releases. None of 81 was drawn twice: the leader sees its
  charge before its next pass. It takes a ledger that stalls between the draft and the charge.
- With that stall, **the bug found a blind spot in the checker**. The ledger held two entries for each of 13 releases, and
  `charged-once` said "ok", because it looked only at releases that were served. These never were: the second draw had
  displaced the one that was charged. (The run did fail, on `releases-arrive`.) The check now covers every logged range.
- A fork signed by the log alone never reaches the phone's consistency check, since the witness quorum stops it first.
  So that bug became two: one that old checkpoints expose, and one that only the phone's own test does.

## What the tests on real binaries found
`tally machine lost` succeeded once any one survivor had heard it, but a cold start believes it only if every survivor
has. In the first run of the F8 test the command came just before one aggregator was listening. It exited with 0,
and the group then waited until the test gave up, two minutes later. The command now fails unless it has told all, and
takes several names for when more than one machine is lost. The test now stages that case on purpose.

## The full run at `d87dfae`
The 114 patches that existed at `d87dfae` were run in batches, each after its control had passed. Every one was caught, in each way that its header named.
Patches that were added or regenerated since are not in this table.

| Commit | What was run | Result |
|---|---|---|
| `aaf2622` | The tests of 81 patches | All caught |
| `48cd847` | The tests of seven new patches, and the ten workloads | All caught but `receipt-before-fsync`, which now has [another workload](bug-z1-planted-bugs-stopped-early.md#the-full-run) |
| `6225480` | The seeds of all 28 patches that name any | All caught |
| `e41508c` | Again, the seeds of the issuer's three patches and of those that undo R1 to R5 | All caught |
| `a1956da` | The tests of eight patches that were new or had been moved | All caught |
| `d87dfae` | `receipt-before-fsync` with its new workload, and the tests of two more such patches | All caught |

Later runs, with the patches as they then were, tried 69 tests outside `cli` at `f5cecdc1`, and 53 other tests and workloads at `0e77e194`. All were caught but
[`receipt-before-fsync`](bug-z1b-a-second-commit-hid-a-planted-bug.md), by its workload. The simulator's seeds were not run again.
