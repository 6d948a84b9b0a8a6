# AS8: a final day's rate ignored the late phones that were withheld

**Found by.** An independent test of `7b0cf15e`, on a cluster.

**How it showed.** 700 of 6,000 phones were late, and seven times as often slow. After a week the rate lost its star and read 9.8% (8.6% to 11.0%), for 17%.

**Cause.** A day's counts allowed for its withheld instalments. Its rates, averages and percentiles did not.

**Fix.** They allow for as many rows as the counts do, with any values. A percentile in classes allows for one threshold in each class. A count allows for at least 1 from each withheld upload, so that `a / (a + b)` holds too.

**Wrong guess.** Scaling the numerator as a count was, by three times the others' events, gives about 14% here. The late phones differ by more than that.

**Cost.** A small cohort's rate is wide if the fleet has many late phones, since they may all be in it. With two million punctual phones a rate stays within ±1 point.

**Test.** In `results`, `sums::tests::days::a_final_days_measures_allow_…`. Its first form passed without the fix, because rates by rows were wide anyway. It now asks per phone.
