# AN25: `older_apps` was dropped just when it mattered

**Found** by an independent test of `0a02a54c`. After `score` was widened for a new model, old apps kept its warnings without their score. A running job's rate read 0.28% for a true 50%, with no caveat.

**Cause.** The caveat was removed if 99% of apps had the schema that the job was made for. Those are the apps that lack the new value.

**Fix.** It is removed only while that schema is the present one. The number is still that of what the apps recorded: no release holds the values that they dropped, and `coverage` has no counter left to count them.

**Test.** `lacks::apps_with_a_jobs_own_schema_are_older_once_it_has_grown`. **Cost:** any growth gives the caveat to all earlier jobs that read a declared column.
