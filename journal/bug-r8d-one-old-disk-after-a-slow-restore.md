# R8d: after a restore on a slow clock, one abandoned disk costs the open slots a second time

This bug is open.

**How it shows.** A group is restored on hosts whose clocks are behind, and reports the loss. At a later cold start one disk of the abandoned history turns up, and the group gives up its open slots again.
`known_issue_r8d_a_rollback_costs_slots_once_although_a_slow_clock_numbered_the_recovery` shows it. The test now has a cold start with right clocks in between.
Without one the old disk would be the most advanced, and no cold start would report it as `Loss::UpTo`.

**Cause.** The aggregator dismisses `Loss::UpTo` only if its number is below that of a start that has reported a loss. The slow clock numbered the recovery below the abandoned history.

**The attempt.** The aggregator dismissed `Loss::UpTo(generation)` if the ledger has that generation's first watermark before that of a reported start, as [R8e](bug-r8e-one-old-watermark-after-a-slow-restore.md) does for a watermark.
The test of R8d then passed, but **a release could be short**, so the change was undone.

A cold start names only the highest generation among all the disks whose commits the winner lacks. If one disk is from the abandoned history, and another shows that the recovery was itself rolled back, it names the abandoned one.
`f13_an_abandoned_disk_does_not_hide_another_that_shows_a_new_loss` tells that story, with witnesses that have forgotten. It passes as the code stands, and failed with the attempt.
The aggregator has the same state and is told the same in both tests, which demand opposite results. So no change to the aggregator alone can pass both.

**What is left to try.** The cold start must say more: `Loss` should name the last committed generation of each such disk. The aggregator can then call `doubt_generation` for each.
A disk's earlier generations need no mention, since whatever it holds of them came before the start of its last. The second test would then report both disks.
