# RS30: two ways out of a restore blocked each other

Found by an independent test of [the fix of RS1](rs1-restores-with-no-way-out.md).

**How it showed.** After a restore from before both an upgrade and a rotation, `tally role-tokens switch` demanded `tally group rebuild`, which needed the token that only `switch` gives.

**Cause.** `switch` refuses while the topology lacks a logged group, since that group would never get the new tokens.

**Fix.** It goes on if the log has revoked the present token. `rebuild` then makes the group with the new ones.

**Test.** `restoring::a_backup_from_before_both_a_new_group_and_a_rotation_is_rotated_and_then_rebuilt`, in `commands`.

**Cost.** None.

**What it does not cover.** If the missing group's machines are alive, they must be given the new tokens by hand.
