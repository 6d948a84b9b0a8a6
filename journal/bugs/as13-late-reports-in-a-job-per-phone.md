# AS13, CA1: a count lacked late reports, and its release said that it had them

**Found by.** An independent test of `7b0cf15e`, with the Python SDK. A second test found the same in jobs that read `hours_ago` (CA1).

**How it showed.** A report after its warning's upload added nothing to `COUNTIF(was_reported)` in a job per phone, beside `COUNTIF(action = 'none')`, or with `hours_ago > 3`. The count had no mark, and the caveat said that it took such actions in. With `hours_ago` there was no caveat: 2,195 (1,875 to 3,349) for 4,001.

**Cause.** Phones leave a late action out of the whole of such a job. One text served all jobs, and nothing worked out which counts are short.

**Fix.** For each counter, `late.rs` tries every action on every kind of warning. A count that the actions left out can raise and never lower says "at least", in logged jobs too. The caveat and the plan name the form that has them all.

**What was not done, and why.** A phone could add a late action to the wide counts alone. But its one cell must go to a cohort of its new rows, or else its means are wrong, so actions in its other cohorts would still be lost. The extra upload would also spoil `uploads`, which holds a percentile's last bucket.
Phones in the field would not do it either, so the count would stay a lower bound. The rest is [KD3](kd3-late-actions.md).

**Cost.** Those counts say "at least".

**Test.** In `results`, `meaning::a_count_that_late_actions_would_raise_is_a_lower_bound_…`.
