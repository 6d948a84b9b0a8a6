# PH54: a later schema takes "at least" off a release

**Found** by an independent test of `dcfb6eb1`. Half of the apps lacked a job's column, and its release read "at least 20205". After `tally schema apply` of an unrelated column, it read 20205 (19809 to 21723), for a true 40,000.

**Cause.** Since [AN25](bug-an25-older-apps-was-dropped-when-it-mattered.md), `Logged::with` drops the share of apps with the job's schema once the schema has grown. [The fix of AN22](bug-an22-old-phones-in-one-cohort.md) takes an unknown share to mean no old apps.

**Fix.** None yet. Keeping the share is not enough: `coverage` counts apps with *another* schema, newer ones too. Healthy running jobs would then say "at least" as soon as 1% of apps had updated. It needs a counter of older apps alone, or to know whether the schema grew before the release's days.

**Cost,** while it is open: only the caveat `older_apps` stays, which healthy jobs have too. Export marked releases before applying a schema.

**Test.** `lacks::known_issue_ph54_…`, without noise. It first shows that the release is marked.
