# U5: another job's numbers passed for those of the job that was asked for

Found by the independent review of `998b8ca`.

**How it showed.** The true count was 1. The operator logged a job named with the first job's id, in which each warning counts as 54,321, and `tally
release get ID` printed that. A job with the same name passed too, and the console showed its numbers under the first job's question.

**Cause.** The verifying client accepted any job whose name was what had been asked for, and nothing that it printed said which job that was.

**Fix.** Eight or more hexadecimal digits always mean an id, and fronts refuse them as a name. The table of `tally release get` and the console's
results page give the verified id and question, and exports have a `job_id` column. The console charts together only jobs that ask the same. `tally
job show` and `tally job create` now check that the job they print has its id. An export is refused if two jobs of its name both answer for an hour. A
name still proves nothing, since the operator may retire a job and log another under it, and `tally audit` does not look for namesakes.

**Test.** `answers::another_jobs_numbers_do_not_pass_for_those_of_the_job_that_was_asked_for`, in `attacks`, which also loads the console in Chromium.

**Cost.** A name such as `20270105` is refused. The table of `tally release get` ends with several more lines.

## The attempt to break it
A lying front got a namesake's rows into an export by name, beside the true ones, by saying that the namesake had missed those hours. That is [U5b](u5b-a-namesakes-hours-called-missed.md).
By reading, nothing gets past a whole id.
