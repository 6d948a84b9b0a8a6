# V4e: a leader of the ledger that reached only a cut-off aggregator kept leading

Found by an independent tester, in the attempt to break [V4b](v4b-a-ledger-leader-that-could-not-reach-a-group.md).

**How it showed.** One partition left the ledger's leader with a single aggregator, away from the other two. It kept leading, no offer was logged after tomorrow's, and uploads stopped.

**Cause.** That aggregator had no quorum, and answered 503. V4b's fix took any answer to show that the group was within reach.

**Fix.** A 503 counts as silence.

**Test.** `a_leader_that_reaches_only_an_aggregator_without_a_quorum_passes_the_lead_on`, in the ledger's `cluster`. It fails without the fix. The tester's own scenario was run again, and held.

**Cost.** The lead also goes round, once in about five minutes, while a group is up and can give no key.

## The attempt to break it

An independent tester played the partition again. The lead passed to another replica, and uploads were saved two days later.
