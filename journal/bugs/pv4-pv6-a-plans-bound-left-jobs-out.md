# PV4, PV6: a plan's bound on what a phone loses left jobs out

**Found** by an independent test of `0a02a54c`. A plan said epsilon 0.13 where the audit then gave 0.54, and another 0.26 for 2.75.

**Causes.** The first left out the job `coverage`, which comes with the planned ones. The second counted a logged job only if its present term overlapped the planned ones, though it renews.

**Fix.** The plan adds and names `coverage` if it will be logged, and counts the later terms of both sides. Of several jobs of one name it takes the costliest.

**Test.** `measuring::a_plans_bound_has_…`. **Cost:** none.
