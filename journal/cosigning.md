# From a committed entry to a witnessed one

## The problem
Every close and release waits for a witnessed checkpoint, and so does time itself. One witness in four may be dead,
frozen or lying, and the ledger's own disks may have come from a backup (F10).

## What we do
- **The witnessed note goes through Raft.** That is a second commit for each append. The alternative, that only
  the leader serves it, would send every follower of the log to one machine, and leave a new leader not knowing
  what time it must not go back from.
- **Each witness has its own caller**, which always asks about the newest round. A round ends at the first quorum.
  Starting a task for each witness and round is simpler, but piles up calls on a frozen one; cancelling the
  fourth call leaves a slow witness behind for good, so that losing any other then costs a catch-up.
- **Every new leader asks the witnesses what they hold before it signs**, not only one after a cold start. It
  costs one round trip, and signing then never rests on a flag that was itself restored from the backup. A
  report that the log lacks is believed only after a Raft barrier: a deposed leader lacks entries too.
- **The refusal of entries is in the state machine.** A check in the leader alone would miss appends that other
  replicas propose, and each would take a rolled-back log further from the one that can still be recovered.
- **Blobs are pieces of 1 MiB named by hash**, proposed one at a time. A retry skips the pieces that arrived.
  The leader frees those that belong to no blob at two looks ten minutes apart.

## Measured
Three replicas and four witnesses in one process, test profile, on a machine overloaded by other work (load
average over 100 on 32 cores), one run each. These show proportions, and are no benchmark.

| What | Result |
|---|---|
| Append until witnessed, through the leader; median of 100 | 12 ms |
| The same through a follower, which hears of a commit up to 20 ms late | 30 ms |
| A 20 MB blob; and the slowest of 13 appends made meanwhile | 418 ms; 66 ms |
| Idle CPU of all seven, at real speed | 20 ms a second, 14 of them on Raft's threads |
| The same at 7,200 times real speed (a round every 50 ms or so) | 73 ms a second |

## Wrong guesses
- A test set the witnesses' clocks back, expecting the ledger to stall. It did not: a witness never states a time
  before its own last one. Time can go back all the same, because the median of the three slowest clocks is below
  that of the three fastest. The ledger then waits briefly for the fourth cosignature and takes the latest three;
  if that witness is down, it publishes nothing until the clocks have caught up. The test now does that.
- Two of six runs of the tests failed because a "killed" replica's threads were still writing while the test wiped
  its folder or took its port. The tests' kill now waits until the folder's lock and the port are free.
- The idle timer first ran for five minutes from the end of each round. A test that moves the clock on by a day then
  hung in 3 runs of 48: a round that straddles the jump gets the old time, and the next was five real minutes away.
  The five minutes now count from witnessed time, with a floor of five seconds.
- The test that kills leaders under load hung in 3 runs of 72. In just those three, the replica restarted before was
  still a learner, though the leader listed three voters. Two votes of three were gone, and the group rightly waited
  for the dead leader. The test now asks each replica for its own role, and has that double failure as a step of its own.

## Limits
- So losing the witness with the fastest clock can stall the ledger for as long as honest clocks differ.
- A rolled-back ledger stays shut unless a witness or a group holds its missing entries: see [refilling it](retired/refilling-the-ledger.md).
- A blob is at most 64 MiB, and only holders of a token can store any, but nothing caps their sum. They are
  [on disk](retired/blobs-on-disk.md).
