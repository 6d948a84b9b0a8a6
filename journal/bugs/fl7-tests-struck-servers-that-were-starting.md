# FL7: tests struck servers that were still starting

**Found by** CI, which refused `b3eabffe`.

**How it showed.** `a_front_without_the_ledger_shows_its_old_hour_…` hung.

**Cause.** [The refused work](../the-refused-work.md) saw it in one run of 49, on nodes. The test killed the ledger before any enclave's nonce was logged, so none had a time. Here, on Raft groups, twelve runs on a starved core did not fail.

**Fix.** The attacks' `Setup::start` waits until every server is ready. Four more tests assumed a state, and wait for it: that a leader answers, that a restarted front listens, that a follower has heard the leader's reason, and that a phone's checkpoint is not at a power of two. No assertion changed.

**Test.** Those tests. None of these races was made to happen here.
