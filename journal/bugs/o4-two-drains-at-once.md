# O4: two drains at once drained every group, for good

Found by the independent review of `998b8ca`.

**How it showed.** `tally group drain 0 & tally group drain 1` both succeeded. `tally status` passed until uploads stopped two days later, and neither
`group add` nor `upgrade` could make a group.

**Cause.** Each command checked its own, older copy of the directory. Adding and upgrading both started from an undrained group.

**Fix.** Draining, retiring a build, adding and upgrading take the lock on `admin/`, read the directory through a write so that it is current, and
hold the lock until they have amended it. Commands from two copies of `admin/` can still cross, so there is also a way back: with every group drained,
the ledger reports a problem, `group add` uses the newest build that has served and is not retired, and `upgrade` makes a group beside the newest.

**Test.** `mishaps::of_two_drains_at_once_the_second_is_refused` and
`mishaps::a_deployment_whose_groups_are_all_drained_says_so_and_can_be_brought_back`, in `commands`.

**Cost.** Each of those commands makes one more write to the ledger's directory.

## The attempt to break it
Two drains from two copies of `admin/` drained both groups. That is [O4b](o4b-two-drains-from-two-folders.md). By reading, commands that share a folder cannot cross, and one that cannot reach
the ledger gives up the lock in the end.
