# N4g: retiring the middle one of three jobs left a gap

**How it showed.** A job renewed itself every two days. A successor of 28 days was scheduled from its end, and a third job of the name after that. The successor was then retired by its id, and the answer was 200.
The first job ended with its term, and nothing was collected for 28 days, although `tally job show` said that it renewed. Found by an independent tester of the fix of [N4c](n4c-a-late-successor-left-a-gap.md).

**Cause.** The check for a gap was made only when a job was created. A retirement looked for renewals to resume in the last live job of the name, which was the third, and found none.
A job's summary said that it renewed if any job of its name did, and `tally job show` also said so of any job that had once asked to.

**Fix.** A retirement looks at the live job before the one that it retires. If that one would resume its renewals and a later job is in their way, the front refuses with 409 `name_taken`, and names the job to retire first.
If the later job is logged while the retirement is under way, the retirement stands, and the answer is 409 and says that the first job is not renewed, as when there is no room. Retiring the later job then resumes it.
Only the terms of a job that will be renewed are said to renew, in the API, the console and `tally job show`.

**Tests.** `a_retirement_cannot_leave_a_gap_after_a_job_that_renews`, `a_retirement_that_races_with_a_later_job_says_that_the_renewals_have_ended` and `a_job_that_is_replaced_is_not_said_to_renew`, in `front`, all failed without the fix.
`the_successors_of_a_job_that_renews_are_retired_from_the_last_one_back`, in `commands`, follows the refusal's advice on real processes.

**Cost.** While a renewing job runs, the job that directly follows it can be retired only after those that come later. The whole name can still be retired at once. In the API, `renews` now describes the job and not its name.

## The attempt to break it

An independent tester gave 30 renewing jobs 270 random creations and retirements of successors, three at a time. Four names were left with a gap, and for each a retirement had answered 409 and said so. None was left so in silence.
