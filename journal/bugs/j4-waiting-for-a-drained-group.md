# J4: commands waited for ever for a group that had been drained

Found by the independent review of `998b8ca`.

**How it showed.** `tally upgrade` and `tally group add` never ended once their new group was drained.

**Cause.** The ledger asks a drained group for no key, and the commands waited only for keys.

**Fix.** They fail as soon as the directory has one of their groups as drained, and say that the change is called off.

**Test.** `mishaps::a_command_that_waits_for_a_group_ends_when_that_group_is_drained`, in `commands`.

**Cost.** None.

## The attempt to break it
By reading, nothing was found.
