# Limits and intervals

An alert's sum takes each release's distance from the limit in standard errors, and one release fires at 4.75. The standard error came from the interval's longer side, because the other
may stop at an end of the number's range. That made limits deaf just when they mattered: an outbreak lengthens the upper side, through the caps (DC8, FD7) or through withheld classes (FD1).

| Option | What it does to the cases | |
|---|---|---|
| The longer side | `at least 16310 (15083 to 316956)` against 1,000 is 0.1 errors. `5446 (2935 to 60000)` against 500 is 0.18 | Never fires |
| Always the side that faces the limit | A rate of `0.001 (0 to 0.2)` has a side that the range cut off, and would look certain | False alerts |
| The facing side, if the whole interval is on one side of the limit | 24 errors, and 3.9. A side that is cut off at the range's end cannot then face the limit | **Chosen**, for all but percentiles |
| Any interval that lies beyond the limit fires | A cohort at its limit would fire in one release of 40 | False alerts |

A percentile needs more. Its ends are edges of buckets, so their distance from the estimate says nothing about noise: 3.9 errors would still have waited for a second release, and an estimate that was clamped to its end would look certain.
The simple rule, that it fires whenever its interval lies beyond the limit, has a flaw in the tail. Above the true p99 every edge is within 1% of the phones of being the p99. Where the noise is more than that, each such cohort is "at its limit", whatever the limit is.
We reckoned, and did not measure, that an hourly job would then page about every other day for each such cohort.

Our first design estimated the percentile again, with the noise's variance times (4.75 / 1.96)², and demanded that this interval be beyond the limit too. Its code is in the commit "Hold each release to its own job's alerts".
It was too deaf: a median of 4,000 phones that read `7 (7 to 7)` did not meet `<= 7`, though the flaw is only in the tail.

So a percentile whose interval is beyond the limit fires at once, unless noise alone could account for all the values there: their count must be 4.75 times its noise, which is the bar that other numbers meet.
Otherwise the release counts 1.96 errors, and the fourth in a row fires.

**Lower bounds.** We first meant to leave out a lower bound that is under an upper limit, as no evidence. But a small fleet's counts always say "at least", so its alert would never have ended, and the next outbreak would have joined it unseen, as in DC14.
It counts as the number that readers are shown, and the job is listed as not watched.

Rises are judged as before, and the manual's figures for them come from the same seeded test.

**Not tried.** Arithmetic on a tail percentile, such as `p99 / 1000`, goes by the facing side and has no such guard, so a small cohort may page falsely. That is from reading.
