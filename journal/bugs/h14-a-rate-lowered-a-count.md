# H14: selecting a rate lowered a count beside it

Found by the independent review of `998b8ca`.

**How it showed.** Adding `reported / COUNT(*)` to a job took its `reported` from 232,497 to 135,816, in a fleet with four warnings on each warned phone.

**Cause.** To save a counter, the selected count was rewritten to look only at the rows that the rate looked at.

**Fix.** Two aggregates share a counter only if they add the same thing and have the same cap.

**Test.** `selecting_a_rate_does_not_change_a_selected_count`. `measures_share_counters_with_each_other_and_with_what_is_selected` expected the sharing, and now expects one more counter.

**Cost.** A job that selects both a `COUNTIF` and a rate of it has one more counter, and so more noise. Jobs on `check_ins` are unchanged.

## The attempt to break it

An independent review grouped by a column of events. Adding `n / COUNT(*)` took one cohort's `n` from 2,928 to 2,047 in `tally job try`, for a true 3,000. The rate's denominator changes which cohort a phone keeps.
The plan does say that the bounds then cut 19%. Choosing the cohort by `n` would bias the rate, so such a job is now refused: see [H14b](h14b-a-rate-chose-the-cohorts-of-a-count.md).
