# H6: a weekly rate's interval was too narrow

Found by the independent review of `998b8ca`.

**How it showed.** With phones that keep their habits, a 95% interval held the truth 59% of the time in a release of 7 days, and 31% in one of 28.

**Cause.** The term for chance used the most that one upload adds. A release of a week holds seven uploads of each phone.

**Fix.** Reports and the console multiply each cap by the number of days that the release touches.

**Test.** `the_interval_of_a_rate_covers_the_truth_in_a_release_of_several_days`.

**Cost.** Weekly intervals are up to 2.6 times as wide, which is more than rare events need.

## The attempt to break it

By reading only. Reports and the console scale every cap alike, for subtotals and hourly estimates too, and the console also allows for one phone in several of the cohorts that it adds up.
