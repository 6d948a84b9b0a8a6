# OP11: a reader's token could become a publisher's

Found by an independent test of `0a02a54c`.

**How it showed.** Two `tally token create` of one name ran at once. The reader's succeeded, and its token could create jobs.

**Cause.** The second took the first one's unshown token for its own interrupted work, and logged it again with its own role.

**Fix.** The command locks `admin/`, and never changes the role of a logged token.

**Test.** `revoking::a_token_that_is_logged_never_gets_another_role`, in `commands`.

**Cost.** None.
