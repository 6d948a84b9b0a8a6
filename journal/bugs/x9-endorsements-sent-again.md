# X9: strangers could flood the ledger with a logged endorsement

Found by the independent review of `998b8ca`.

**How it showed.** Strangers sent 1.5 MB of one public endorsement to a front, which opened 6,998 connections at the ledger.

**Cause.** The front called the ledger before it looked in its own copy of the log, and nothing bounded those calls.

**Fix.** An entry that the copy holds is answered from it. At most four endorsements, and sixteen other entries, are on their way to the ledger at once. The public list of endorsements is made once for all callers.

**Test.** `amplification::an_endorsement_that_is_sent_again_does_not_reach_the_ledger` in `attacks`.

**Cost.** None.

## The attempt to break it
By reading only. A logged endorsement takes no turn, and strangers' turns are apart from those of publishers. Nothing was found.
