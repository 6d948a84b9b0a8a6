# O22e: after a restore, a group that had been removed held up every upgrade

**How it showed.** An independent tester tried to break the fix of [O22c](o22c-an-old-folder-missed-a-drained-group.md), which caused this. A group was added, drained and removed, and the ledger and the fronts were restored from a backup of before the drain.
`tally upgrade`, `group add` and `role-tokens switch` then all said that the topology lacked that group, and no command could end that.

**Cause.** A drain is logged, and comes back from the witnesses. A removal was only in the directory.

**Fix.** `tally group remove` also has the log revoke a hash that stands for the group, as is done for its number, and the check goes by that.

**Test.** `a_group_that_was_removed_holds_up_nothing_once_an_earlier_directory_is_back` in `commands`, which failed before the fix.

**Cost.** One more entry in the log for each removal.

## The attempt to break it

Another independent tester found that this fix had caused [O22f](o22f-an-earlier-removal-held-up-upgrades.md).
