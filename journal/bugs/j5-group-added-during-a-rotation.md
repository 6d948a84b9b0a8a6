# J5: a group that was added during a rotation accepted only one set of role tokens

Found by the independent review of `998b8ca`.

**How it showed.** Before `switch`, that step refused until `add` was repeated. After it, the new group refused every front that had not restarted.

**Cause.** A new aggregator's callers were derived from the present operator's token alone.

**Fix.** It also accepts whatever another aggregator's folder does.

**Test.** `mishaps::a_group_that_is_added_while_role_tokens_are_rotated_accepts_both_sets`, in `commands`.

**Cost.** None.

## The attempt to break it
By reading, nothing was found.
