# G17: retiring a job's successor ended the job's own renewals

Found by the independent review of `998b8ca`.

**How it showed.** A successor was scheduled and then retired, and the first job, which nobody had retired, was never renewed.

**Cause.** Only the last job of a name is renewed, even if it is retired.

**Fix.** When a successor is retired while the job before it still runs, the front logs that job's next term, through the usual admission. If later jobs have
taken its room, the command fails and says so.

**Tests.** `a_job_goes_on_renewing_when_only_its_successor_is_retired` in `commands`.

**Cost.** If the command is cut off between its two steps, it must be given again.

## The attempt to break it

By reading: a repeat after an interruption logs the missing term, and a repeat after success logs nothing. Nothing was found beyond the cost above.
