# Showing that the checks can fail

## The problem
A checker that has only ever said "ok" may be blind. We plant bugs and demand that a *named* check breaks, since a run
that merely crashes has caught nothing. The bugs are patches, so the shipped code has no switch for them. At first they carried no
context lines, so that they would seldom go stale. [That was a mistake](bugs/z1-planted-bugs-stopped-early.md).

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
| `48cd847` | The tests of seven new patches, and the ten workloads | All caught but `receipt-before-fsync`, which now has [another workload](bugs/z1-planted-bugs-stopped-early.md#the-full-run) |
| `6225480` | The seeds of all 28 patches that name any | All caught |
| `e41508c` | Again, the seeds of the issuer's three patches and of those that undo R1 to R5 | All caught |
| `a1956da` | The tests of eight patches that were new or had been moved | All caught |
| `d87dfae` | `receipt-before-fsync` with its new workload, and the tests of two more such patches | All caught |

Later runs, with the patches as they then were, tried 69 tests outside `cli` at `f5cecdc1`, and 53 other tests and workloads at `0e77e194`. All were caught but
[`receipt-before-fsync`](bugs/z1b-a-second-commit-hid-a-planted-bug.md), by its workload. The simulator's seeds were not run again.

## The run at `734a743d`, on nodes
It had 70 minutes on four cores that other work shared, and did not finish. **Of the 143 patches, 111 were run: 110 were caught, and one was missed.** Every control of a test or a workload passed.
One control, the 100 seeds of `rename-never-synced`, was stopped by hand. The 32 that were not run, or not to the end, are:

`checkpoint-not-taken-over`, `consistency-check-skipped`, `console-passes-all-on`, `console-passes-sign-in-on`, `count-outlives-its-checkpoint`, `early-count-closes-at-once`, `early-count-skips-late-uploads`, `empty-registers-count`, `endorser-clones-names`, `group-number-claimed-twice`, `hung-disk-not-noticed`, `metric-counts-empty-records`, `old-cosignature-passes-an-audit`, `one-copy-is-stored`, `one-days-noise`, `phone-has-four-random-bytes`, `release-lacks-the-slot-counted-last`, `release-not-given-back`, `rename-never-synced`, `retired-build-keeps-its-lineup`, `sealing-key-from-a-quote`, `signed-before-deposited`, `stale-front-serves-views`, `standby-trusts-any-keepers`, `stock-witness-ahead-ignored`, `stock-witness-not-paced`, `token-before-fsync`, `unclosed-checkpoint-deleted`, `unknown-shards-batches-deleted`, `verdict-before-the-ledger`, `votes-not-heeded`, `withdrawals-not-read-back`.

All others in `planted-bugs` at that commit were run. Two were caught by a wait that ran out, as they must be: `silent-store-lacks-it` and `waiting-count-keeps-its-permit`.
So was `issuer-drops-its-own-lines`. On starved cores that is weaker evidence than a wrong answer, though their controls passed on the same cores.

**The miss** was `probes-wait-for-the-cosigner`. Its test wrote its burst in plain HTTP and never read an answer, while witnesses now speak TLS. It now sends the same requests over TLS, and first demands an answer. So changed, it passed twenty times, and fails with the bug.

Five patches are new, and were run on `734a743d` with their tests added. All were caught: `register-name-not-synced`, `request-outlives-its-ballot`, `standby-counts-unheard-keepers`, `keys-have-no-limit` and `counter-never-waits-longer`.
Patches that were remade for later commits have not been run in that form.

**What it costs.** Nearly all is compiling. A patch to a crate that little depends on takes about 25 s. One to a server takes one to three minutes, and the first to `privacy` took over ten.

| Change to `planted-bugs/run` | Why |
|---|---|
| Every build selects the workspace and one test program | `cargo test -p` has other features for each crate, and compiled the dependencies again for each |
| The copy keeps its files' dates, but for those that ever had a bug | A build folder can then be used again |
| For a bug in a server, only the servers are built, and the test program is its control's | It spares `fleet`, `bench`, `lab` and the tests |
| A header may name the start of a test's name | Such headers existed, and their controls could not pass, since the whole name was sought in the output |
| A control that fails counts its bugs as missed, and the run goes on | It had ended the run |

None of these was timed against the old script.

**Wrong guesses.** Three copies side by side were expected to finish sooner. Each paid for its own first build and its own controls, and the first patch was planted after 20 minutes. Use one copy for every four cores.
`keys-have-no-limit` was missed at first. Its test program had been copied from another build folder, and still started that folder's `tally`, which had no bug. Given the patched program, it failed.
