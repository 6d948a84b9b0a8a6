# U5c: a front could log another job than an engineer wrote

**How it showed.** An engineer's file counted warnings `WHERE action = 'blocked'`. A lying front logged a job of that name with `<>`. `tally job create` succeeded and printed that job's id, which scripts then take to pin the question.
Only a person who compared the printed question with the file could have noticed. The console of `tally console` passed the front's answer on unchecked.

**Cause.** The front compiles the SQL. The command line compiled it too, but checked only that the answer's job had its name and its id.

**Fix.** Both compile the SQL at the logged job's start, and fail unless the two jobs are equal. The front chooses only what the SQL leaves open, which is the start, the owner, and the term that the job renews, if any. The command now reports the logged start, and not its own guess.

The schema is still the front's. One that is narrower than the engineer's own has been refused since [U5d](u5d-a-narrower-schema-changed-a-job.md). A front can also still log another job under the same name, so only the id pins the question ([U5](u5-another-jobs-numbers.md)).

**Test.** `a_front_cannot_log_another_job_than_an_engineer_wrote`, in `attacks`, swaps the filter, the budget and `fleet_since`, to the command line and to the local console. Without the fix, both accepted the other filter.

**Cost.** If the front's version compiles the SQL differently, or its schema changes at that moment, the command fails although a job was logged. The error gives that job's id.

## The attempt to break it

A lying front still changed the question by serving a narrower schema. This page said that such a job is marked `outgrown`, which was true only of sums, averages and percentiles. That is [U5d](u5d-a-narrower-schema-changed-a-job.md), which was run and is fixed.

With both fixes, 46 honest jobs were each created through the command line and through `tally console` on a running deployment, half of them in each order, and none was refused. They were the 23 examples, and jobs with a given start, renewals, uneven shares of releases,
long decimals in the budget, the noise and a quantile, a list of 6,000 names, Windows line ends, and names and owners with spaces, quotes and letters outside ASCII.

The rest was by reading. A front can choose a late start, even for `'next hour'`, and the command prints it. It can call the job a renewal of a retired one, which stops it, but a front can retire any job anyway.
It can also answer with a job that it has not logged, whose id then has no release that a reader accepts.
