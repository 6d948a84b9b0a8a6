# H1p: in a deployment's first days, a busy hour that lost uploads had no mark

**How it showed.** In the fleet of [H1m](bug-h1m-a-pile-in-a-young-deployment.md), an outage took a sixth of an evening hour's uploads, on the second, third or fourth day. That hour's release was 17% too low, and had no mark.

**Cause.** What was left was like the median hour, and like a 24th of the fleet. H1m's comparison with the same hour of earlier days looked only for piles.

**Fix.** It now looks both ways. Until the shares are known, an hour is uneven if it is over 5% from the same hour of any of the last four days, beyond chance. Jobs that read `hours_ago` are judged as before.

**Test.** `a_busy_hour_that_loses_uploads_is_marked_before_the_hours_shares_are_known` failed without the fix.

**Cost.** Until the shares are known, an ordinary hour is marked if that hour had a pile on an earlier day. A launch at noon makes such a pile, and in a model it marked the next three noons, and two daily releases.
