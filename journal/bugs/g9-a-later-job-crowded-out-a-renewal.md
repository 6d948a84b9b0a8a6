# G9: a later job crowded out a renewal

Found by the independent review of `998b8ca`.

**How it showed.** Nineteen renewing jobs and one later job were all admitted, and on day 29 the offer held only 19 of the 20.

**Cause.** A second term names the first, so it is about 80 bytes longer, and admission checked only first terms. The planner then left out the newest entry,
which was the renewal.

**Fix.** Admission also checks each day on which a second term starts, and refuses a job whose next term would be too long to log. The planner ranks a term by
the first job of its name, so a job that was logged behind the fronts' backs gives way too.

**Tests.** `a_later_job_does_not_crowd_out_a_renewal_whether_or_not_fronts_admitted_it` in `ledger`.

**Cost.** Admission makes one more check for each day on which a first term ends.

## The attempt to break it

By reading: the days that admission checks, and the planner's ranking of a later term. Nothing was found.
