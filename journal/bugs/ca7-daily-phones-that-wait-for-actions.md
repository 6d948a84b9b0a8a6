# CA7: a daily count of distinct phones that reads an action was 11% low

**Found by.** An independent test of `7b0cf15e`, with the Python SDK on a cluster.

**How it showed.** 9,600 phones reported a warning on every day, and the release read 8,568 (8,527 to 9,223).

**Cause.** Such a job waits for yesterday until 03:00. A phone that checks in earlier sends nothing, and then two days at once, which take one step.

**Fix.** Its count says "at least".

**Cost.** The mark.

**Test.** In `results`, `meaning::a_daily_count_of_phones_that_waits_for_actions_is_a_lower_bound`.

**What is left.** To count them, a job must send each day to a cohort of its own, as AS3 needs too. A daily funnel with an action has only the caveat `late_actions`, since it can be off either way.
