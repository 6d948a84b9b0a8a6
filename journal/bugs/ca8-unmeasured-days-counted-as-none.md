# CA8: a sum's share took unmeasured days for 0%

**Found by.** An independent test of `7b0cf15e`, on a cluster.

**How it showed.** Days of 3,000 and 6,000 check-ins, which all answered, summed to "68.9% (63.5% to 100.0%)".

**Cause.** The best guess was the lower bound, which has none of the unmeasured.

**Fix.** It is the share of the measured check-ins. The ends are as they were.

**Cost.** None.

**Test.** In `results`, `the_best_guess_at_a_sums_share_is_that_of_its_measured_hours`.
