# DC14: a small cohort's second outbreak raised no alert

Found by an independent test of `7b0cf15e`.

**How it showed.** A region was released only on days 0 and 9, at 90% against a limit of 40%. The webhook heard only of the first.

**The cause.** An episode ended only at a reading, and a withheld cohort has none. The second outbreak joined the first, under its id.

**The fix.** The sum now steps through the releases, and not the readings. After a day's releases without a number it starts afresh, and the episode ends.

**The cost.** Evidence of a rise that comes less than once a day no longer adds up.

**The test.** `a_cohort_that_is_withheld_between_two_outbreaks_has_an_alert_for_each`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
