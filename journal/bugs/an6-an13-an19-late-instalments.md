# AN6, AN13, AN19: days by `event_date` took every cohort to be as late as the fleet

**Found** by an independent test of `0a02a54c`. A platform with late phones read 1,039 ± 575 for 2,100, and a small late region 2,194 ± 1,487 for 4,400, both unmarked. When one platform was a day late, the day read "at least 32,622" for 16,000.

**Cause.** A withheld instalment was taken to hold the fleet's share of late phones, and the count was scaled by that. A region whose own late phone-days were within the noise took the fleet's, with the fleet's small variance.

**Fix.** The upper end allows for the least of three bounds on what a withheld instalment holds, each times three for busier phones:

| Bound | Holds for |
|---|---|
| The threshold, plus its noise, times the seven days that a drawn upload may stand for | Any cohort |
| All the late phone-days of its region, or of the fleet | Any cohort |
| Its own events for each phone-day, times those | A cohort that is a whole region, or the fleet |

Only the third kind is scaled up, by no more than the thresholds allow, and never while it says "at least". A region goes by its own phone-days alone. A job that waits for actions also allows for the phones that kept a day until it was too old,
which the two sets of day counters measure. Each day is made by itself, so it reads the same in any range.

**Not chosen.** "At least" on every day with a withheld instalment would be on nearly every day for ever. The wide cap for each withheld upload needs no assumption, but adds about 100,000 to each cohort's day at epsilon 1.

**Tests.** `lib/results/src/sums/tests.rs`. **Cost:** at epsilon 1, the upper end of a cohort that is not a whole region is about 9,000 uploads' worth higher. A region with under about 2,200 late phone-days in an instalment is not scaled for them, and one with fewer in all has no rate.
Rates and averages within a cohort still take its late phones to be like the rest.
