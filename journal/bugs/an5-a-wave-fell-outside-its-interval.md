# AN5: a wave fell outside its interval

**Found** by an independent test of `0a02a54c`. In ten regions with four warnings a phone, a cluster released `2210 ± 653` for a true 3,918, and nine intervals of ten missed, with no mark.

**Cause.** The interval let a cohort's ratio of true to narrow counts differ from the pooled one by 0.8 times the pooled excess, which calm regions keep small. It heeded the cohort's own wide total only beyond 3.5 standard deviations.
Rates, averages and hourly estimates used the same variances.

**Fix.** Each interval holds all that the cohort's own totals allow. [The design](../intervals-for-each-cohort.md) has the options, and the cost in width. The estimate still borrows, so in a small cohort's wave it is still too low.

**Test.** `lib/query/tests/waves.rs`. Its worst cells held 4% of counts and 82% of rates, and hold 96.8% or more.
