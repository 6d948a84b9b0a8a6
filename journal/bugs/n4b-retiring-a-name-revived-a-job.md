# N4b: retiring a name revived a job that had ended

**How it showed.** A job was scheduled, and a job of the same name with `renew = TRUE` was then created for the days before it. That one ended, and the later one ran. After `tally job retire NAME`, the planner renewed the ended job, from a day in the past and for ever.
Phones answered its question, and a release that had been served under that name became 410 `not_collected`, since the new term had the same hours. Found by an independent tester of the clients.

**Cause.** Only the last job of a name is renewed. A retired job gives up that place to any that was logged after it, so that a name can be used again. But the log does not say when a job was retired, so it also gave it up to one that had been logged while it was live.

**Fix.** A front refuses a job that renews and starts before a live job of its name, with 409 `name_taken`. It could never have been renewed. So whenever such a pair is in the log, the later job was retired first.
That also covers retiring the later job by its id, which revived the other without checking that there was still room.
In case such a pair was logged earlier or by hand, retiring a name also retires every job of that name that would be renewed afterwards.

**Tests.** `a_job_that_renews_cannot_be_put_before_a_later_one_of_its_name`, in `commands`, and `retiring_a_name_revives_none_of_its_jobs_that_have_ended`, in `front`. Both failed without the fix.

**Cost.** A job that fills the days before a scheduled one must leave out `renew`.

## The attempt to break it

An independent tester created a renewing job, a filler and a later job on real processes, in 15 orders, some with early retirements, and then retired the name or the later job's id.
The earlier programs revived a job in 6 of these 30 cases, and the fixed ones in none. Renewals that should go on did so.
