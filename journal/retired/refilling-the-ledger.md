# A ledger that lost its disks takes the log back from its witnesses, and releases from the fronts

**Problem.** With all three ledger disks put back 6 s, the ledger rightly refused to sign (F10), for ever. Time stood
still and no release came, although every aggregator held the missing entries.

## The first design, and how it failed
The leader read the missing entries from the groups, and fronts gave back the blobs that they had in memory. It passed a
fixed schedule. Among other faults it failed 3 seeds of 16, and 4 when they were run again:

- **Entries were cosigned that no group had read.** A group reads only what is already witnessed, so there is always such
  a moment. Nobody held them, and the ledger stayed shut for good.
- **Served releases turned to `lost`**, because the only front that had them had restarted.

Our first answer was wrong. We made two tests wait until a group held the whole log, and taught the judge to excuse the
rest. Both are undone.

## Entries
(The ledger now waits for three copies before it signs at all, and a witness takes entries only from the log: see [G6](../bugs/g6-a-restored-ledger-signed-twice.md).)

The ledger leaves entries with a witness before it asks that witness to cosign them (`ledger/src/deposit.rs`,
`witness/src/copy.rs`). Two witnesses must object to shut the ledger, so there are two copies of whatever shuts it.
It takes entries only as far as they hash to a root that a witness holds, so no copy is trusted. The groups remain a second source.

| Who holds an entry before it is cosigned | Why not, or why |
|---|---|
| A group | Measured code would store unwitnessed entries, and time would stop whenever the groups were down |
| A front | Time would stop whenever the fronts were down. If the ledger did not wait for one, the gap would only be narrower |
| A fourth disk of the ledger's | Whoever restores three from a backup restores the fourth |
| **The witness that is asked** | The ledger already waits for it, and the copy shares a disk with the cosignature that makes it needed |

Only the last was built. Entries are public, so a witness learns nothing. Anyone may call one, so it keeps only entries
that come with a proof under the log's signature, and no more than 1 GiB. Its verdict does not depend on the copy, and a
witness that is full or lacks the route is still asked. The price is one more request in each round, and one more fsync if the log has grown.

At first any signed history replaced the copy, even one that the witness then refused to cosign. A clone of the ledger could
so have emptied all four copies of entries that the witnesses still held it to. Now entries that hash to a cosigned root stay.
A bound on their number came with that, since a gigabyte of one-byte entries would have taken 15 GB of memory.

After a cold start the leader also waits 0.3 s for the fourth witness, and takes back what that one alone cosigned. Otherwise
it would go on without those entries, and that witness would refuse it from then on.

## Blobs
Every front fetches each release, model and list of names as it is logged, and syncs it to its own disk before it serves
it. It keeps the directory there too. Each time it regains the ledger it stores again whatever is missing.

If a release is nowhere, the front asks the group that drew it whether it still has it to hand over. If not, the release is
lost. The ledger's entry stands, so it is never drawn again. The front waits 5 s after an outage before it says so.

- *Groups keep published numbers for a while.* That adds to the measured code, and does nothing for older releases after a
  wipe, or for those of a group that has been removed.
- *The ledger declares blobs lost when it refills.* It cannot know that a group is not about to store one.
- *Fronts fetch builds too.* We began so. One 17 MB binary left the front 27 MB larger for the whole run, and the
  ledger 22 MB, and a build can be published again. A front now keeps one only if somebody fetches it.

## Seen
Seeds 4001 to 4016 with `--fault-every 4 --recover-within 10`, and all three ledger disks struck at 20 s. These are of a
development build, on a machine with three to five times more work than cores. The judge excused nothing.

| The ledger's disks | Check-ins a second | Passed | Of 1,968 releases | Worst recovery |
|---|---|---|---|---|
| Put back 8 s (before fronts kept the directory) | 200 | 16 | All released | 5.3 s |
| Put back 8 s | 500 | 16 | 1 lost, 3 not collected | 5.7 s |
| Wiped | 500 | 16 | 7 not collected | 9.1 s |

The lost one (seed 4009) had never been served, which is the first limit below. In 4011, both times, half the check-ins
were still retrying at the end, and a fifth in 4012 after the wipe; the simulator was 5 to 8 s behind in those runs.

In 30 simulated days (3,333 releases), old and new side by side, one run each on that machine, the median release took
2,374 ms and 2,388 ms, and a witness's copy came to 0.4 MB. The four witnesses used half as much processor again: 16 s against 10 s.

## What is still lost
- **A release that is on no front's disk** when the ledger loses it: one that was stored while every front was down or cut
  off, or in the moment before, or whose fronts lost their disks too. So a release that was served is lost only if the
  front that served it loses its disk as well, or could not write to it.
- A front that lacks a release says "lost" while the only one that has it is down, and serves it once that one is back.
- Builds that nobody fetched must be published again. `tally status` names them.
- If the witnesses lose their copies but not their checkpoints, only a group can refill the log, as before.
- If every server is wiped at once, nobody holds the log. Releases are refused.
- A missing release stays pending while the group that drew it is not running.

**What the judge allows.** Only after every server has lost its disk at once may a release never come, or be both served
and lost. The verdict lists each as excused, and `tally fleet` then fails. It does not excuse the cases above.

## The attempt to break the list of lost builds
By reading, `tally status` cannot fail for a lost build, since that is not among its causes. Nor does it name one in a healthy deployment: a binary is stored before its entry is logged, and the ledger removes none, not even a retired one.
A replica of an older build reports no list, which reads as an empty one. `an_upgrade_ends_with_the_old_group_stopped_once_its_releases_are_out` was run again.
With the line taken out of `tally status`, that test fails where it waits for the line.
