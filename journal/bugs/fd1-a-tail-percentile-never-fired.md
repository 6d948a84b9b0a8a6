# FD1: a limit never fired for a tail percentile

Found by an independent test of `7b0cf15e`.

**How it showed.** Four releases read like `5446 (2935 to 60000)` against `latency > 500`, and raised nothing.

**The cause.** The standard error was taken from the interval's longer side. Withheld classes put a p99's upper end at the column's maximum.

**The fix.** An interval that lies all on one side of a limit goes by the side that faces it. A percentile fires at once if its interval is beyond the limit, unless noise alone could account for all the values there. It then fires in the fourth such release running. See [limits and intervals](../limits-and-intervals.md).

**The cost.** One more sum for each watched percentile and cohort.

**The test.** `a_percentile_fires_once_its_interval_lies_beyond_the_limit_however_far_it_reaches` and the test after it, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
