# U5c: a front could log another job than an engineer wrote

**How it showed.** An engineer's file counted warnings `WHERE action = 'blocked'`. A lying front logged a job of that name with `<>`. `tally job create` succeeded and printed that job's id, which scripts then take to pin the question.
Only a person who compared the printed question with the file could have noticed. The console of `tally console` passed the front's answer on unchecked.

**Cause.** The front compiles the SQL. The command line compiled it too, but checked only that the answer's job had its name and its id.

**Fix.** Both compile the SQL at the logged job's start, and fail unless the two jobs are equal. The front chooses only what the SQL leaves open, which is the start and the owner. The command now reports the logged start, and not its own guess.

The schema is still the front's. One that is narrower than the reader's own makes the job `outgrown` ([H12d](bug-h12d-a-front-hid-outgrown.md)). A front can also still log another job under the same name, so only the id pins the question ([U5](bug-u5-another-jobs-numbers.md)).

**Test.** `a_front_cannot_log_another_job_than_an_engineer_wrote`, in `attacks`, swaps the filter, the budget and `fleet_since`, to the command line and to the local console. Without the fix, both accepted the other filter.

**Cost.** If the front's version compiles the SQL differently, or its schema changes at that moment, the command fails although a job was logged. The error gives that job's id.
