# CS4b: a count per 1,000 reached below zero

**Found** as a lead by an independent test of [the fix of CS4](cs2-jobs-by-event-date-in-the-console.md), in which one rate read "0 ± 31911".

**Cause.** The lower end was a straight line in the error of the base. A retired job's last day may have far more phone-days than its best guess, and the line then passed zero, though the count surely was above it. A count's own noise could take a rate below zero too.

**Fix.** The lower end is Fieller's, which is above zero just when the count's is. No end and no estimate of a rate is below zero.

**Test.** `no_rate_reaches_below_zero_however_little_of_a_retired_jobs_day_was_asked_for`.

**Cost.** An average of rates that are mostly noise reads a little high. Use `tally release sum`.
