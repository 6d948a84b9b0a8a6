# LA1: a backlog of releases took every node's only thread

**Found by** an independent test of the work after `7b0cf15e`.

**How it showed.** With 200 hourly jobs, 22 hours closed together after an outage. A quarter of check-ins then got a receipt, and 225 releases were made in a minute.

**Cause.** Each charge is an entry, and each entry had a node plan every release again, on the thread that gives receipts. For each release it also searched all the tasks so far.

**Fix.** A charge has only its own job planned again. Checks are kept in a set, and each key is looked at once. With over 256 tasks, planning rests for nine times as long as it took, and at most 2 s.
It first rested after any agenda that took over 2 ms, which on starved cores is every one, and so slowed a day's chain of counts.

**Measured** once, with a development build on four busy cores: every check-in got a receipt, and 2,334 releases were made in 44 s. The median wait rose from 36 ms to 136 ms, and in the worst second was 832 ms.

**Test.** `a_charge_has_only_its_own_job_planned_again_…`. It looks at the new plans, so it could not be run on the old code.
