# DC11, DS4: one refused release hid every job's alerts

Found by an independent test of `7b0cf15e`.

**How it showed.** With an old build distrusted, `tally alerts` printed one error, which named no job.

**The cause.** The reader's copy of the gathering stopped at the first failure, where the front's went on.

**The fix.** The reader notes each lasting refusal in its job's `refused`, and goes on. The command prints all alerts, and then fails. A failure that may pass still fails the whole call. The reader still fetches three weeks' releases at each look, which is the rest of DS4.

**The cost.** Nothing.

**The test.** `a_release_that_is_refused_is_named_and_hides_no_other_jobs_alert`, in `ops/cli/tests/attacks/answers/alerts.rs`. It failed without the fix.
