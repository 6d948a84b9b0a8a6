# AN1: a sum took the `ELSE` branch

**Found** by an independent test of `0a02a54c`. `COUNT(*) * IF(platform = 'ios', 20, 5)`, added up over `platform`, read 20,055 for 50,000.

**Cause.** A sum works the job's arithmetic out afresh, and a dimension that it had added up over was taken for NULL.

**Fix.** A weighted sum of counts is worked out by the dimensions that its weights read, and then added up, ends and all. Any other arithmetic on such a dimension is unknown. Making it all unknown was simpler, but the right number is in the release.

**Test.** `lacks::a_sum_keeps_each_cohorts_weight_…`. **Cost:** such a sum is made twice, and its interval is wider than it need be.
