# K17b: a job that came late in the hour after midnight was not marked

**How it showed.** A job that the operator logged after midnight, to start at midnight, had `hours_missed` 0 for its first hour.

**Cause.** An offer that starts at midnight may have been made the day before, so its start did not show that it was late.

**Fix.** The hour from 22:00 cannot close before midnight. An offer that follows that close in the log was therefore not there when the day began.
An offer that comes between midnight and that close, or after an hour with no uploads, was still not marked, which is [K17c](k17c-a-late-job-before-the-days-first-close.md).

**Test.** `a_job_that_comes_late_in_the_hour_after_midnight_has_missed_it`.

**Cost.** None.

## The attempt to break it

A second review attacked it by reading, and ran nothing. It tried an offer that is made again after midnight for a job that was on time, and closes that are logged after the offer. Neither marks a job wrongly. It found no gap but those that are named above.
