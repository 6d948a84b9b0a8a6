# Rates per phone, and sums in units

## The problem
Twenty questions were tried as a new user would write them, on 40 million simulated phones. A canary's share of overruled warnings read 15% (6% to 18%), and an experiment's arms were ±5 points. Bounds of one's own gave ±0.9, but made every count a lower bound, and nothing suggested them.

No better estimator can mend that. At epsilon 1, one phone moves a daily release by at most 1/34.4 of a standard deviation. Add `m` phones with 24 warnings each to a cohort. An interval that holds that truth 95% of the time must also reach it without them, with a chance of at least Φ(1.645 − m/34.4).
Summed over `m`, its mean upper margin is at least 1,373, where a tuned count has 286. So a narrow interval must be for another number.

A sum of bytes was refused, since a counter's cap has 16 bits. Its hint named bounds that were refused too.

## Options
All but the last two were simulated, and never built.

| Option | Verdict |
|---|---|
| A ladder of caps, cut where the data end | With a heavy tail the worst cohort's interval held 42% of the time. Another rung gave 80%, at 5.6 times the tuned width |
| Counts with no estimator | Their median error rises from 11% to 41% |
| Counting the phones over a narrow cap, or tuning caps at each renewal | Neither bounds a wave's excess (reckoned) |
| Means by default | Rates per phone and per row differed by up to 14 points, and phones in the field skip the job |
| Bounds of one's own | Up to twice as wide as the next, and every count is a lower bound |
| **A mean counter, with `per = 'phone'`** | Chosen. A phone sends the mean of the rows in the cohort that it draws, which no cap cuts |

## Results
Half the width of a rate's interval at epsilon 1, in points, from `lib/query/tests/per_phone.rs`.

| Cohort | By rows | `max_groups_contributed = 1` | Per phone |
|---|---|---|---|
| A canary on 5% of phones | 6.02 | 0.84 | **0.46** |
| The largest of missed scams | 7.55 | 1.17 | **0.62** |
| An arm of 5% | 5.39 | 0.84 | **0.53** |

In six waves of 1,000 to 10,000 phones, whose busy ones overrule six times as often, the worst cohort's rate held in 95.0% of 20,000 releases, and its count in 95.9%.

A counter with a *unit* is rounded to it at random, by the draw's own coin. On two million phones with six rows of up to 100 million, a sum had ±2.4%. Their average had ±3.8% by rows, and ±0.7% per phone.
The unit is the least that keeps the cap within 1,024, so rounding adds under 1% to the noise's variance at epsilon 1. Intervals allow for it anyway.

## Decisions on the way
- **Late actions are left out.** We meant to let a later upload add them, as it does by rows. But the phone no longer knows how many rows shared the weight, and a late action would weigh 1 where its warning weighed a fifth. Such a job has the caveat `late_actions`.
- **`COUNT(*)` always has a mean.** Only rows that add to some counter are weighed, so without it a rate would change with what else is selected.
- **That mean equals `uploads`,** and dividing by `uploads` would narrow rates by 16% to 27% more (reckoned). It was not built: `uploads` reads high in a cohort that only just passes the threshold, and the estimator does not know which those are.
- **A large sum or average stays by rows.** We first meant to make it per phone, as percentiles are. But a unit works under narrow and wide caps too, so the SQL can keep its meaning.
- **A job with bounds of its own has no units.** They would need a coin where no cohort is drawn. Its refusal says to leave the bounds out, and `LEAST` now works on a column of any size.
- **The compiler tries without units first,** so SQL that phones in the field can answer today still becomes the same job.
- **The plan works out the other form from the job,** and not from its SQL. So the command, the API, the console and the trial all have both widths.

## Who answered
Phones of earlier releases answer `coverage` and the count by schema, and skip these jobs. So a question now has an *edition*, which is one more thing that a [roll](rolls.md) can demand. Everything new in this release shares edition 3, and so one roll for each period.
Its question has a unit of 1, which changes nothing but who can read it. As with domains, a region's absent are then not taken from the count by schema.

## Widths for a canary

- A canary on 5% of 40 million phones has ±6.0 points by rows, ±0.84 with bounds of its own, and ±0.46 per phone (`make one NAME=narrower IN=per_phone`).
