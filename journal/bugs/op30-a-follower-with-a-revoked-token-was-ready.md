# OP30: a follower with a revoked token was ready

Found by an independent test of [the fix of LG7](lg7-old-role-tokens-came-back.md).

**How it showed.** Two Raft followers missed their restart after `tally role-tokens switch`. They stayed ready and the status passed, until their leader went down and took the group with it.

**Cause.** A follower sends its token to nobody, so nothing refused it.

**Fix.** A replica that reads its own token's revocation in the log is not ready, and says why.

**Test.** `revoking::a_follower_that_missed_its_restart_and_sends_a_revoked_token_is_not_ready`, in `commands`.

**Cost.** None.

**What it does not cover.** `retire` does not check beforehand that every server has restarted.
