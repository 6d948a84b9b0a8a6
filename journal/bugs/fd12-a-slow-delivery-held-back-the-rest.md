# FD12: one slow delivery held back all later alerts

Found by an independent test of `7b0cf15e`.

**How it showed.** A receiver took 12 s over the first of three alerts. It got that one three times in 80 s, and never the others.

**The cause.** Alerts were posted in turn, and a timeout ended the round, which began again with the same alert.

**The fix.** Eight are under way at once, and no failure ends a round.

**The cost.** Alerts of one round may arrive in any order. The older test of the webhook allows for that.

**The test.** `an_alert_that_the_receiver_does_not_answer_holds_back_no_other`, in `services/front/src/webhook.rs`. It failed without the fix.
