# AN4, RC6: sums left out cohorts and releases, unmarked

**Found** by an independent test of `0a02a54c`. A rate added up over regions read 10.8% for 28.75%, since 40 small regions were withheld. A sum over a lost release read 60 ± 0 for 90, or said that phones had not been offered the job.

**Cause.** Only counts were marked for withheld cohorts. A sum was given only the releases that were out, and took its period from them.

**Fix.** Each row [carries what it lacks](../what-a-row-lacks.md). A rate that lacks cohorts has a `*`, and the sum has the caveat `withheld_cohorts`. Where a `ROLLUP` has the right number, the sum takes its subtotals.
A sum is also given the releases that are not out. They are in its period,
make its counts lower bounds, and are named in the caveat `missing_releases`. With no `--to`, those that are still to come are not asked for.

**Tests.** `lacks::a_rate_in_a_sum_is_marked_…` and `lacks::a_sum_lacks_the_hours_of_a_lost_release_…`. **Cost:** none.
