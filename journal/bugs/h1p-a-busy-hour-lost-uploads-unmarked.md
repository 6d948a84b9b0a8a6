# H1p: in a deployment's first days, a busy hour that lost uploads had no mark

**How it showed.** In the fleet of [H1m](h1m-a-pile-in-a-young-deployment.md), an outage took a sixth of an evening hour's uploads, on the second, third or fourth day. That hour's release was 17% too low, and had no mark.

**Cause.** What was left was like the median hour, and like a 24th of the fleet. H1m's comparison with the same hour of earlier days looked only for piles.

**Fix.** It now looks both ways. Until the shares are known, an hour is uneven if it is over 5% from the same hour of any of the last four days, beyond chance. Jobs that read `hours_ago` are judged as before.

**Test.** `a_busy_hour_that_loses_uploads_is_marked_before_the_hours_shares_are_known` failed without the fix.

**Cost.** Until the shares are known, an ordinary hour is marked if that hour had a pile on an earlier day. A launch at noon makes such a pile, and in a model it marked the next three noons, and two daily releases.

## The attempt to break it

An independent review ran 3,000 random fleets, flat or with a rhythm of 20%, in which an outage of one to four hours moved 5% to all of their uploads forward or back. It began on any of the first twelve days, and came again on half, most or all of the later ones.
Once three ordinary days had passed, every count of check-ins that was over 8% off was marked. Outages that began earlier and kept coming lost their marks, which is [H1q](h1q-a-daily-outage-became-the-fleets-rhythm.md).
Like H1o's, this rule compared a stretch of hours only by its total, which is part of [H1t](h1t-a-recurring-outage-was-judged-by-totals.md). The fix changed no existing test.
