# AN23: a difference of percentiles had an interval that missed

**Found** by an independent test of `0a02a54c`. Medians of 777 and 784 were compared as `+29 (+9 to +52)`.

**Cause.** Margins were added in squares, but where a value lies in its bucket is not random.

**Fix.** For percentiles, and for arithmetic on any measure, the ends are subtracted.

**Test.** `a_difference_of_percentiles_holds_wherever_they_lie_in_their_buckets`. **Cost:** those differences are up to 41% wider.
