# N2: the console showed equal models as different

Found by the independent review of `998b8ca`.

**How it showed.** Two models with the same rate in every cohort were shown as 68.1% and 57.0%, with a difference in bold.

**Cause.** Each model's rate pooled whichever of its cohorts were released, and a new model has fewer. Only counts were marked for that.

**Fix.** A rate, an average or a percentile that leaves out cohorts has a star. If either side does, the difference is over the cohorts that both have, and says so. Each
cohort is scaled down to its smaller side, so that both sides have the same mix.

**Test.** "equal models are not shown as different because one has more cohorts, or another mix of them", in `tools/browser/large.test.js`.

**Cost.** Such a difference is not the difference of the two figures beside it, and its interval is wider.

## The attempt to break it

By reading only. The weights are the same on both sides, a negative size counts as none, and subtotals are compared whole. `--compare` goes cohort by cohort, so it has no such fault.
