# PH54: a later schema takes "at least" off a release

**Found** by an independent test of `dcfb6eb1`. Half of the apps lacked a job's column, and its release read "at least 20205". After `tally schema apply` of an unrelated column, it read 20205 (19809 to 21723), for a true 40,000.

**Cause.** Since [AN25](an25-older-apps-was-dropped-when-it-mattered.md), `Logged::with` drops the share of apps with the job's schema once the schema has grown. [The fix of AN22](an22-old-phones-in-one-cohort.md) takes an unknown share to mean no old apps.

**Fix.** What a row lacks [follows from the log and its releases alone](../phones-that-do-not-answer.md). Keeping the share was not enough, since `coverage` counts newer apps with the older ones. So a running job also goes by the census from before the first job of a newer schema.

**The same mistake elsewhere.** A job for a schema that `coverage` did not measure yet had no share either. So it was unmarked for up to 28 days, just while most apps lacked its columns. It says "at least" now.

**Cost.** A reader checks up to eight more releases of `coverage`.

**Tests.** `lacks::a_release_with_old_apps_keeps_its_mark_once_the_schema_has_grown` and `lacks::during_a_rollout_…`.
