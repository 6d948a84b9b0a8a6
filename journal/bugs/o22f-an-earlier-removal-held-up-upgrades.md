# O22f: a group that an earlier `tally` had removed held up every upgrade

**How it showed.** An independent tester tried to break the fix of [O22e](o22e-a-removed-group-held-up-upgrades.md), which caused this. A group was removed with the `tally` from before that fix. The newer one then said that the topology lacked it.

**Cause.** The check went by the logged removal alone, and an earlier removal is only in the directory.

**Fix.** It accepts either.

**Test.** `a_removal_that_only_the_directory_has_holds_up_nothing` in `commands`, which failed before the fix.

**Cost.** None.

## The attempt to break it

The tester who found it reran the script at f74db165, and `upgrade` and `group add` worked.
