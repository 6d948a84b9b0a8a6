# K17c: a job that came late after midnight was not marked until an hour had closed

**How it showed.** In a deployment with no uploads on the evening before, the operator logged a job after midnight, to start at midnight. Its first hour had `hours_missed` 0.

**Cause.** An offer for a whole day looks the same whether it was made the day before or in the day's first hour. [K17b](k17b-late-in-the-hour-after-midnight.md) told them apart only by a close that might not be there.

**Fix.** When the ledger adds a running job to the offer in that hour, it first logs a copy of the new offer that is for that hour alone. Both go in as one command. An offer for less than a day was made in its first hour, so the log now shows that the job came late.

A job is late if any offer that was made in the hour replaced one that lacked it. That also covers an hour whose first offer was itself made during it.

An operator who writes a whole day's offer by hand in that hour is still noticed only by the close. He can spoil results in other ways too, as the threat model says.

**Test.** `a_job_that_comes_late_after_midnight_has_missed_that_hour_though_nothing_has_closed`, in `commands`, found 0 hours missed without the fix.

**Cost.** One more entry in the log for such a job. A job that is created through a front needs none, unless its offer is delayed past midnight.

## The attempt to break it

An independent review read the orders in which offers with and without a job can follow each other, before and during an hour, and found none that hides a late job. It ran nothing.
