# CN20: one series in Prometheus had two denominators

**Found** by an independent test of `0a02a54c`. On a day with no `coverage`, a region's `tally_result_per_1000` fell from 1,000 to 200, under the same labels.

**Cause.** No label said whether it was for phone-days or for check-ins.

**Fix.** The label `denominator`.

**Test.** `a_rate_names_its_denominator`. **Cost:** a query that matches those series with others needs `ignoring (denominator)`.
