# R8c: after a wipe and a slow clock, one old disk made the loss be reported again

**How it showed.** The simulator's seed 7918 failed at `99c4cee5` with "a loss was reported, although most disks were intact". Every disk was emptied at 21.65 s, and the group started afresh
on a clock that was 30 seconds behind. That start reported `Loss::Anything`, as every first start does, though the log has no error for it. At 29.8 s a cold start with two good disks and one from before the wipe reported a loss again.
The simulator's check is right, and is unchanged.

**Cause.** The old disk held commits that the winner lacked, so the cold start reported `Loss::UpTo` their generation. A state machine dismisses that only if the generation is numbered below the one that reported the loss.
The slow clock had numbered the new first start below the old history, so the old loss passed for a new one. The aggregator compares the same numbers, and would give up its open slots.
[R8](r8-an-abandoned-history-won.md) covered only an old disk that is the most advanced, as the one at 21.75 s was.

**Fix.** If a majority of whole disks share the winner's first start, a disk with another first start is no evidence of a loss. No clock enters into that. Who wins, who is awaited and which disks are set aside have not changed.

**Tests.** `a_disk_from_before_a_wipe_is_no_new_loss_however_the_clocks_numbered_its_generations` failed before the fix and passes with it. The planted bug is `wipe-reported-twice`. Two tests changed:

- `p6_one_disk_from_a_history_that_the_group_has_abandoned_does_not_win_a_cold_start` now demands no report at all after a wipe. It used to demand one that named an old generation.
- The disks in `a_commit_that_the_winner_lacks_is_a_loss_that_names_its_generation` had no first start in common. They now have, and its assertions are the same.

**Cost.** The same disks can also mean that a group was wiped, ran, and was then restored to before the wipe, and that the odd disk is from in between. That disk no longer shows the loss. Under R8 it already did not while it was the most advanced.
The watermarks still do, and a history that began empty has keys of its own, which the ledger names and which are reported lost.

A group that is restored, and not wiped, had the same trouble. That was [R8d](r8d-one-old-disk-after-a-slow-restore.md).

## The attempt to break it

**Run.** A group is wiped, saves an upload, and is restored to before the wipe, with no witness that remembers. The hour was reported lost each time, through the key that the restored group lacks.

- `f13_a_restore_to_before_a_wipe_loses_the_slots_that_were_counted_in_between` gives the state no evidence from any disk. The wiped group has logged its closes or not, and saves in the same hour or the next.
- `f13_a_restore_to_before_a_wipe_is_reported_although_no_witness_remembers` uses real processes, with one disk from in between. The clocks are right there, so it is R8's rule that passes over that disk.

**Read only.** The lineage is never shortened, so a history's first start cannot change. A key is made in one log, so histories with different first starts share none.

The cost is a little wider than stated above. Suppose that the first history saved uploads after the backup, the wiped group stopped before it logged any close, and the witnesses forgot both.
A disk from in between that a slow clock had numbered low used to cause a report, which covered those uploads by luck. Now nothing does. That is K22c, as it already was with right clocks or without that disk.

**The two tests that changed** are as strict, by reading. After a wipe, the first demands exactly `None`, and still demands every acknowledged write. It cannot pass for want of a cold start, since the one before reported `Loss::Anything`.
The second has the same assertions. Its old disks, which had no first start in common, are now the subject of the new test, which also demands a report where no majority of whole disks vouches for the winner.

## A second attempt to break it

It found nothing in this fix. A watermark from before the wipe had the same effect as the disk, which is [R8f](r8f-one-old-watermark-after-a-slow-wipe.md).

**Run.** The walks that start afresh still excused every loss that named a generation, so they did not test this fix at all. That excuse is gone, and they now demand that no loss be reported once every disk has been good.
They pass, with 3,000 walks each of three and of five machines, with hung disks and without.

**Read only.** `f13_a_restore_to_before_a_wipe_is_reported_although_no_witness_remembers` came with two new cases of A12 and A13, in which the clone starts later. The old cases start their copies in the same order as before, and no assertion changed.
