# O22d: an old copy of `admin/` missed a group once the directory was lost

**How it showed.** An independent tester tried to break the fix of [O22b](o22b-an-old-folder-added-the-old-build.md). The ledger and the fronts lost their disks while a new group was ready but not yet on offer. `tally group add` from an old copy then made a group of the first build.

**Cause.** The check looked for unknown groups only in the directory and in the current offer.

**Fix.** It looks in the directory, and among the log's keys for today and later, of groups that have slots to close.

**Test.** `a_copy_of_the_folder_misses_a_group_that_only_the_log_still_knows` in `commands`, which failed before the fix. The tester's script holds with the fix.

**Cost.** None.

## The attempt to break it

Another independent tester reran the five moments of two upgrades, including the loss of the directory. The old copy was refused at each.
