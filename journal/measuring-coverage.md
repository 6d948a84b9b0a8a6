# Measuring coverage, and counting by the day of the event

## The problem

A release counts the uploads of its hours, so an outage moves its counts, and the recovery looks like a wave of scams. Version 0.1 tried to recognise outages
from the number of uploads in each hour. Twenty-one bug pages, [H1](bugs/h1-an-outage-looked-like-a-wave.md) to [H1u](bugs/h1u-an-evening-outage-lowered-whole-days.md), and a thousand
lines of rules later, two cases had no fix: a busy day marked all later days (H1j), and a daily outage became the norm (H1q). The log of a fleet that has shrunk is the log of a fleet that is
cut off. And a mark only said "do not compare", without a number that could be compared.

## The options

They were first simulated in NumPy with 200,000 phones and no noise. This is the worst day's error.

| Fleet | Count by upload | Per phone-day | By event: first rate | Total after a week |
|---|---|---|---|---|
| 6% are on only on Sundays | 0% | 0% | 0% | 0% |
| 6% get through only then | +36% | 0% | 0% | 0% |
| The same, warned thrice as often | +98% | +45% | −11% | 0% |
| An outage each evening | 0% | 0% | 0% | 0% |
| An outage of 18 hours | −59% | +8% | 0% | 0% |
| 10% of uploads are lost | −10% | 0% | 0% | −10% |

A denominator alone mends most of it at no delay, so every release has one. Whole days mend the rest, but come a day later, so they are a choice.
Sending parts of days would put each day in two releases, which costs √2 in noise and halves every cohort.

`coverage::rates_and_days_are_right_however_phones_upload` then played such fleets with 100 whole phones each, for 16 days, through real aggregators, without noise:

| Fleet | Count by upload | Per phone-day | By event: first rate | Total after a week | The same, reading actions |
|---|---|---|---|---|---|
| 6% are on only on Sundays | −0.5% | 0% | 0% | 0% | 0% |
| 6% get through only then | +36.5% | 0% | 0% | 0% | −2.0% |
| The same, warned thrice as often | +96.9% | +44.2% | −10.7% | 0% | −5.4% |
| An outage each evening | 0% | 0% | 0% | 0% | 0% |
| An outage of 18 hours | −62.5% | 0% | 0% | 0% | 0% |
| 10% of uploads do not arrive, and are refused a day later | −1.2% | 0% | 0% | 0% | 0% |
| 10% are given up with no verdict | −10.5% | 0% | 0% | −10.0% | −11.0% |

Its events have no daily rhythm, which is where the simulation's +8% came from. The last three columns are of jobs that take all seven days of an upload, since six phones' draws would
hide an error of 2%. A job that draws is exact on the even fleet, and within four standard deviations on the others. A day with twice the warnings is among those judged.

The last column was a surprise. A weekly phone that checks in before 03:00 keeps Saturday for its actions, and a week later that day is eight days old, and in no cohort. Here a third of the weekly phones do so, and at random an
eighth would. The day's phone-days are left out with it, so rates stay right. An eighth instalment would need a seventeenth counter.

## What was decided on the way

- **A phone must know when it was off.** Counting all the time since the last upload would read 26% low on the first fleet's Sundays (reckoned). So a failed check-in notes its day, with one write. An app that
  is not run without a network notes nothing, and its offline days count only if they have an event. Its rate then reads high. Totals by `event_date` do not depend on that unless an instalment is withheld.
- **Jobs that wait for actions have day counters of their own.** An eighth of phones check in before 03:00, and send those jobs yesterday a day later. One set of counters would make every job wait, and give each a second instalment.
  With the hours and the schema, that uses all 16 counters, so actions that come later than three hours are not counted anywhere.
- **The job has ρ of about 0.004, and not the 0.002 first planned,** because the total and the region are two cohorts. Its noise is 139 on check-ins, 1,326 on phone-days and 617 on each day's counter.
  Most late counters are pure noise, so one under 3.5σ adds only to the upper end of an interval, and a small region is taken to be as late as the fleet.
- **`older_apps` was on nearly every release,** since nothing showed which schema apps have. Schemas only grow, so a phone reports whether its schema's size is the job's. The test is for inequality, so that a front cannot
  hide a widened column either. The price is that an old job gets the caveat back when apps move on.
- **Estimates for each hour are for 1,000 phones, under a new name.** Keeping the old column would have meant guessing the fleet's size again.
- **A job that reads both `hours_ago` and an action is refused unless it keeps ages over three hours.** Making it wait instead would have emptied `hours_ago <= 1` in silence, in logged jobs too.
- **A renewal does not gain the schema's new values.** It could then need more room than it holds, and its terms could no longer be added up. Its own cohorts stay right, so every format names the dimension, and sums over it are lower bounds.

## Two kinds of interval that held too seldom

| Case | Held | Change | Holds |
|---|---|---|---|
| `noise = 'typical'`, in regions where a quarter of phones are new | 86.9% | The shortfall of narrow rows counts beyond 1σ, and not 2σ, which makes its square unbiased | 93.9%, and 93.5% with a tenth new |
| A marked row with 1,000 phones at five times the wide cap | 53% | The upper end goes by the upper end of `cut`, and not by its noisy value | 100% |
| The same at 40 times the cap | | None can help | 0% |

In the last case the release is the same whether those phones had 25 warnings or 1,000, so no finite interval is honest. That is why such a count says "at least", and its lower end was below the truth in all 40 releases.
With 400 such phones the row was marked in only 4 releases of 40. That is the limit that privacy sets.
