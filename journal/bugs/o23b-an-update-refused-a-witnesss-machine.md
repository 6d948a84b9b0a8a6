# O23b: `tally machine update` still refused a machine whose other role was a witness or a relay

**How it showed.** An independent tester tried to break the fix of [O23](o23-an-update-refused-its-own-machine.md), on a machine that had run a witness beside an aggregator of a removed group.

**Cause.** The command passed over a removed aggregator only beside another role, and counted the roles after it had left out those that have no tokens to update.

**Fix.** It passes over the aggregator if the operator's copy has any of this machine's other roles.

**Test.** The last part of `a_machine_whose_group_was_removed_can_be_updated_for_its_one_other_role` in `commands`, which failed before the fix.

**Cost.** None.

## The attempt to break it

An independent tester removed a group that shared a machine with a witness, and rotated the roles' tokens. Every update worked, and two other machines' folders were still refused.
