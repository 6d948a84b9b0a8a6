# PR1: one logged job let any reader abort every front

An independent test of `7b0cf15e` found it, by changing the JSON of compiled jobs at random.

**How it showed.** A job's rate had column 0 as its denominator. It was logged, and each `GET` of what phones hold back then ended the front that it reached. So did `tally release get`.

**The cause.** That forecast ran the whole planner on the logged job. The planner works out a job's twin per phone, and takes the job to be what the compiler makes.

**The fix.** The forecast works out only its own number, so nothing plans a logged job any more. A measure that names a column which its job lacks is refused, and if it is logged the job has no measures.

**What else was tried.** Mending the twin alone would have left the rest of the planner open to the log. To look for more, `odd_jobs.rs` in `lib/results` changes the notes, questions, counters and dimensions of compiled jobs from seeds.
It works out from each all that fronts and commands do: the forecast, the sentence, the lead-in, the share of a quota, labels, sums, exports, metrics, alerts and a stage's verdict.
Of its first 1,500 jobs, 8 panicked before the fix, all in the twin. Of 40,000 after it, none did.

**The cost.** None. The forecast does less: those 1,500 took 60 s with the planner, and 5 s without.

**The tests** are that one; `odd_jobs::no_logged_job_ends_a_server_a_command_or_a_page`, which logs such jobs and tries the routes, commands and pages on them; and `readers::a_rate_of_the_wrong_columns_is_refused_or_read_and_ends_no_front`.
