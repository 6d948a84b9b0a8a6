# KD14: a few very busy phones fall outside the interval, unmarked

**Open.** An independent reading of the documents of `0a02a54c` listed it. A hundred phones with 100 warnings each leave a count 7,600 short, and on a fleet with a power law only 89% of large cohorts' intervals hold.

**Cause.** What is over the wide cap is never sent. Only the number of such uploads is, and at epsilon 1 its noise is about 130. Privacy is meant to hide so few phones, and nothing bounds what they saw.

**Tried.** The upper end also allowed for a tail whose loss falls in inverse proportion to the cap, from what lies between the two caps, and up to what the count of cut uploads allows. The power law's large cohorts went from 88.7% to 91.9%, which is still short,
and the half-width in the fleet with spam groups from 6.5% to 8.5%. It was not kept. It could do nothing for the hundred phones.

**No finite interval can hold for every fleet.** A phone with 25 warnings and one with 1,000 send the same, as `known_issue_jn5_…` checks. Nor would another encoding do. Take a job of 28 days at epsilon 1: one phone moves a day's release
by at most a 29th of a standard deviation, whatever it saw. So if a calm cohort's upper end is under some bound 95 times in 100, it is under it at least 90 times with ten more phones, however many events those have. A mark that is rare on calm fleets is as rare on that one (JN4).
Always allowing for the upper end of `cut` would hold up to five times the wide cap, and adds about 24,000 to every row, where a small one has 2,700 now. That was reckoned, and not built.

**JN7** listed other intervals that held too seldom. Since [each cohort has its own](../intervals-for-each-cohort.md), a new installation's missing narrow counts cannot move an upper end (`new_installations_widen_intervals_and_lower_no_count`). Rates over 28 days on *clumps*, which held 84% in NumPy, must hold 93% in `a_rate_over_28_days_is_much_sharper_than_over_one`. The power law's misses are this bug.

**Tests.** `known_issue_kd14_…` and `known_issue_jn5_…`, which are expected to fail.
