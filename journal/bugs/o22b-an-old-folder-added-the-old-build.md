# O22b: `tally group add` from an old copy of `admin/` put the old build back in service

**How it showed.** The independent tester who had found [O22](o22-an-upgrade-missed-a-group.md) tried to break its fix, and added a group from a copy that was older than an upgrade.
The group ran the old build, and three days later 12 of 30 uploads went to it.

**Cause.** The only group that the copy knew was drained, so the command took every group for drained, and chose the last build that it knew to have served.

**Fix.** It refuses if a group that the topology lacks is not removed and has given a key. One that has given none does not count, so two copies can still add groups at once ([O4c](o4c-two-groups-with-one-number.md)).

**Test.** `a_copy_of_the_folder_that_lacks_a_group_says_so_and_makes_no_group` in `commands`, whose case of `group add` failed before the fix. The tester's script no longer shows the bug.

**Cost.** As for O22.

## The attempt to break it

Another independent tester gave the command from an old copy at five moments of two upgrades. It was refused at four, and the fifth is [O22d](o22d-an-old-folder-and-a-lost-directory.md).
