# The share that answered

## The problem
Some phones check in and skip a job, and they tell nobody where they belong. [The earlier rule](phones-that-do-not-answer.md) put all of them in every row, each with the wide cap of 24 warnings, and marked the row if that was much. It failed both ways, on real clusters:

| Fleet | It gave | Right |
|---|---|---|
| 0.3% of 400,000 phones are new | Every count "at least" | No mark: their events come a day later |
| 5% of apps lack a column that the job does not read | Every count "at least" | No mark: they answered |
| Half of a quiet hour's 2,200 check-ins skip a job on `check_ins` | 1,111 ± 61, with no mark | Half answered |

A real fleet always has new installations, so the mark was on everything, and said nothing. The rule had been mended three times. It had two causes, two bars of significance, and five cases for which release to believe.

## Options
| Option | Verdict |
|---|---|
| Keep the worst case, with a higher bar | Not built. Any bar is passed by a large enough fleet's new installations |
| Scale counts up by the share | Not built. Late updaters differ from the rest, and a new installation's events would count twice |
| A measuring job for each job, tied to it | Reckoned. Only a new SDK could tie them, and 200 of them by region would take 190% of the aggregators' allowed work, where shared ones take 10% |
| Each job names its measuring job in its notes | Not built. Logged jobs could name none |
| **State the share, speak of the phones that answered, and let upper ends reach the rest. Read every measuring job as a bound** | Chosen |

## The rule
A job *demands* some things of a phone: a newer SDK, a size of schema, consent to name domains, and after 28 days a meter as old as the job. A measuring job that demands more counts the **least** that answered. One that demands less counts the **most**. `coverage`, the counts by schema and the rolls are all read in that one way, in `measured.rs`. A job on `check_ins` with no `WHERE` is its own measuring job.

| With the share from `least` to `most` | |
|---|---|
| A count's upper end rises by `m + 1.96·√m` | `m = high · (1 − least) / least` |
| A rate's upper end rises likewise | But only for the absent phones that have phone-days in its divisor |
| A release is `partial` | If `(1 − most) / most` is over 2%, and over a third of `(1 − least) / least` |
| A row is too | If the events that this leaves out are over a third of a count's upper margin |
| Counts say "at least" | If `least` is under a tenth |
| Hours with too few check-ins to be sure of a release | Take the last day's share, with the caveat `unmeasured` |

Where two releases give a bound, the more precise is used, unless the other is better by three standard deviations. To take the better of two noisy bounds would spend the interval's 5% twice.
Sums add the counts of check-ins, and then divide. A share that is borrowed has the same error in every hour, so its margins add in full.

A job with bounds of its own has lower bounds anyway. It states its share once its own hours are measured, waits for nothing, and keeps its intervals.

## Results
`sums::tests::shares` draws 10,000 fleets of each kind, from 100,000 to 40 million phones, and runs the phones' counting, the aggregators' noise and the front's report on them. The bar is 93.7%.

| Fleet | Counts | Of the whole fleet | Rates | Shares | Results marked |
|---|---|---|---|---|---|
| Healthy | 96.7% | 96.7% | 96.7% | 99.95% | None |
| 0.3% new and 0.3% wiped | 98.3% | 98.3% | 96.7% | 96.7% | None |
| A rollout of a column that the job does not read | 96.7% | 96.7% | 96.6% | 99.97% | None |
| One that it reads, which 5% to 60% lack | 96.7% | 99.97% | 99.97% | 96.2% | All |
| 5% on an old SDK, up to thrice as busy | 97.0% | 99.7% | 96.7% | 96.7% | 93% |

Each row has about 27,500 counts, 13,800 rates and 10,000 shares, and the rows share their seeds. Without the rise of the upper ends, the last two fail. These fleets are measured by `coverage` and a count by schema, and not by rolls.

An unmarked count is judged by the whole fleet's events, and a partial one by those of the phones that answered. It is judged by the whole fleet's as well where the absent are like the rest.
The share's own noise is about 150 phones. That raises upper ends by 0.3% in a fleet of 100,000. In one of 3,000 it raises them by a tenth, where they had said "at least".

The three fleets above, on nodes, with real uploads:

| Fleet | It gives |
|---|---|
| New phones | 99.7% answered, and no mark |
| A column that is not read | No mark |
| The quiet hour | 1,148 (1,087 to 2,554), `partial` |

## Two smaller changes
- **Dropped days.** A phone sends a job by `event_date` no day that is over a week old, but does report its hours. So `coverage` has more phone-days by its hours than by its day counters. Where a day's seven releases surely show that gap, it raises the day's upper end. With a tenth of 10 million phones coming every ten days, the count is 3% short, and its interval now reaches the truth.
- **A lost hour** has no count of uploads in the log, and passed for an outage, so the next day had the caveat `after_outage`. It now counts with the median of that hour in the week before. The first fix passed on Raft and failed on nodes, which log a wiped key's losses one slot at a time while later days are released. So the open slots after a lost one count as lost too.

## What is given up
[Regions have since gained shares of their own](the-share-of-a-region.md), for the phones that `coverage` counts.

**No share can see absent phones that are all in one row.** If a third of one small region skips a job, the fleet's share hardly moves, and that region's count is a third short with no mark. A model of the design found 4% of that region's intervals to hold the whole count. The earlier rule did mark it, as it marked everything.
So a result promises only the numbers of the phones that answered, and a region's row has its own phone-days beside it, which fall with the count. `fleets::unmarked_intervals_…` puts all the absent in one cohort, and judged each number by the whole fleet. It now judges by those that answered.

Nor can a share tell how busy the absent are. Under 2% of phones that are far busier than the rest leave a large count short, with no mark.

## What is left
- A fleet with under about 1,200 check-ins a day has every measurement withheld, so its default jobs still say "at least".
- `older_apps` still needs 99% of apps to be shown to have the job's schema, which takes some 20,000 phones. It marks no number. We tried on paper to drop it wherever the share is measured, but it is also how a reader sees that a front hides a newer schema.
- Phones of version 0.1 skip every measuring job, and answer most jobs on `check_ins`. With a `WHERE`, such a job's share is only "67% to 100%", say, and its upper ends are higher than they need be.
- A count by schema withholds the schemas that few have. The share's upper end allows for eight of those, which is a guess. It bears on no count.

## Wrong guesses
- We first meant a rate to divide by the phone-days times the share, so that a rollout would not move it. But `_per_1000` is documented as the count over its `base`, and the share's noise would have entered every healthy rate. The upper end moves instead, and a roll gives the right divisor where there is one.
- The design had a roll for every class of job. Read as bounds, `coverage` and the counts by schema already serve daily jobs and those on `check_ins`, so rolls are needed only for phone-days that `coverage` lacks.
