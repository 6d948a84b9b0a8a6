# FD12: one slow delivery held back all later alerts

Found by an independent test of `7b0cf15e`.

**How it showed.** A receiver took 12 s over the first of three alerts. It got that one three times in 80 s, and never the others.

**The cause.** Alerts were posted in turn, and a timeout ended the round, which began again with the same alert.

**The fix.** No failure ends a round, and the newest alerts are posted first.

**The first attempt (FA5)** posted eight at once; its code is in `3f187e36`. An independent test of that commit showed that this swamps a receiver with one worker: each post's ten seconds ran while it waited behind the others, and 20 alerts took 47 calls.

**The cost.** An alert that gets no answer delays the older ones of its round by ten seconds.

**The test.** `an_alert_that_the_receiver_does_not_answer_keeps_back_no_other_and_those_come_one_at_a_time`, in `services/front/src/webhook.rs`. It failed without the fix.
