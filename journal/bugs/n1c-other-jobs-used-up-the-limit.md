# N1c: phones held back from a job with noise for the worst case, with no mark

**How it showed.** While N1b was being fixed, with the real meter. A job of epsilon 3.2 with typical noise ran for two terms, beside one with noise for the worst case. Phones would accept them together.
A phone at every bound from day 20 on held back from the second job, which had no caveat.

**Cause.** Admission gives each job an even share of each day. A job with less noise can spend its whole budget at the end of one term, and again at the start of the next. The phone's limit for all jobs together in 28 days then stops every job.

**Fix.** A release has the caveat `shared_limit` if the logged jobs could cost a phone more than that limit, in 28 days that end on one of its days. This is the sum that the audit already uses. The command line works it out from its own copy of the log.
Keeping a reserve in the meter would not be enough, since a job can be created after a phone has spent its limit.

**Test.** `a_job_is_marked_on_the_days_when_what_other_jobs_spent_can_make_phones_hold_back_from_it` demands the caveat on each day when the meter holds back, and none in the first term. It failed before there was such a caveat.

`a_release_is_marked_once_other_jobs_could_have_used_up_a_phone_s_limit` looks for it in a real cluster.

**Cost.** The caveat says what is possible, and not what happened. Beside a large job with less noise that renews, most releases of the other jobs have it. A retired job counts as if it had run. It assumes phones with the default limits.

## The attempt to break it

An independent review ran the meter over releases of several days, and found answers held back with no mark: see [N1d](n1d-the-dear-end-of-a-long-release.md). By reading, an older checkpoint cannot hide the caveat, since any job that could have spent the limit was logged before the release was charged.
