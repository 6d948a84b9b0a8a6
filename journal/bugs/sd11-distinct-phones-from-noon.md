# SD11: distinct phones read a quarter low in a job that did not start at midnight

**Found by.** An independent test of `7b0cf15e`, with 400 real phones.

**How it showed.** A daily job from 12:00 counted 311 ± 37 of 400 phones that were active every day.

**Cause.** A phone uploads at a random time of each UTC day. From noon to noon a quarter upload twice, which counts once, and a quarter not at all.

**Fix.** A job with steps must start at midnight, as one by `event_date` must. A logged one has the caveat `off_midnight`, and with one step its counts say "at least".

**Wrong guess.** We meant to mark all their counts so. But a phone that uploads eight times in a week reaches a seventh day more easily, so a later step can read high.

**Cost.** No such job answers before the next midnight.

**Test.** In `results`, `meaning::a_job_of_distinct_phones_starts_at_midnight_or_else_is_marked`.
