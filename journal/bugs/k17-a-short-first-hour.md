# K17: a job that was created in an hour's last minute was short in its first hour

Found by the independent review of `998b8ca`.

**How it showed.** By reading. A relay shows the old offer for a minute, so the first phones of the hour were not asked, and `hours_missed` was 0.

**Cause.** A job could start with the very next hour, and only an hour's last offer was examined.

**Fix.** A job must be created ten minutes before it starts, by witnessed time. SQL that leaves the start open gets the first such hour. An hour is also missed if the
offer that was in force when it began lacked the job. The log cannot show that for the hour after midnight, which rests on the notice alone.

**Test.** `a_job_has_its_first_hour_whole_or_that_hour_is_missed`.

**Cost.** A job that is created in an hour's last ten minutes starts an hour later, and a daily one that is created after 23:50 starts a day later.

## The attempt to break it

An independent review logged a job after midnight, which is K17b. The changed step of `outages/faults.rs` only waits for the job's real start, and its demands are the same.
