# FA4: a limit that was put back joined two outbreaks

Found by an independent test of `3f187e36`. It was never released.

**How it showed.** A limit fired, was raised for two days, and was put back. The next outbreak revived the old alert, and the webhook heard nothing.

**The cause.** The fix of DC14 counted only the hours of releases that were read for the condition. Those of the job between were not, nor are paused days.

**The fix.** A cohort starts afresh once 24 hours have passed since its last number, whatever lay between. So an outbreak that spans a day's outage is told twice.

**The test.** `a_limit_that_is_put_back_after_some_days_has_a_new_alert_for_a_new_outbreak`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
