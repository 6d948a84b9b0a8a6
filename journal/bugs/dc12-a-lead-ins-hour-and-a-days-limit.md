# DC12: a lead-in's hour was held to a limit on a day's total

Found by an independent test of `7b0cf15e`.

**How it showed.** `phones < 10000` fired on an hour of 3,000, in a fleet of 18,000.

**The cause.** Limits were taken to be the same for releases of any length. Arithmetic on counts is not.

**The fix.** A term's degree in the counts says whether it grows with the hours. If so, or if it has no degree, it is held only against releases of the job's own length. That is now decided for each condition, so a job with a rise and a limit also has its limit watched in the lead-in.

**The cost.** A total is not watched until the first whole release, and is listed so.

**The test.** `a_lead_ins_hour_is_held_to_a_limit_on_a_rate_and_not_to_one_on_a_days_total`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
