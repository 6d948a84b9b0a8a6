# Phones that do not answer

[The share that answered](the-share-that-answered.md) has replaced this page's rule, whose code is in `259f7c71`.

## The problem
Some phones check in and skip a job: their SDK or their schema is too old, or they were installed that day. `coverage` counts them, and nothing shows where they belong. Two fixes had guessed that, from the fleet's and the region's shares of warned phones. Each guess failed on the next fleet: [AN22](bugs/an22-old-phones-in-one-cohort.md), [PH50](bugs/ph50-old-phones-behind-a-where.md) and [PH54](bugs/ph54-a-later-schema-takes-a-mark-off.md).

## Options
| Option | Verdict |
|---|---|
| A third guess, which follows the job's filter | Not built. `coverage` measures only regions |
| Raise every upper end for all of them, at the wide cap | Reckoned. With 0.1% of 40 million silent it adds 960,000 to each row, which then says nothing |
| Mark every row if any are shown | Not built. A thousand silent phones would mark a count of millions |
| Allow at the wide cap even for those that noise could hide | Reckoned. It adds about 12,000 to every row of a fleet that has none |
| **A row is whole only if its intervals allow for all of them, and otherwise it lacks phones** | Chosen |

## The rule
`silent.rs` keeps each census's count with its noise, so a sum adds the noises as independent ones.

| The count is | Each phone may add to any one row |
|---|---|
| Over 5 standard deviations | The wide cap. If that is over a tenth of a count, and over its interval's width, the row lacks phones instead |
| Over 3 | The wide cap |
| Less, which is under about 420 old SDKs or 640 old apps | Three times what the row's own uploads do. If so few are far busier than that, it is [KD14](bugs/kd14-a-few-very-busy-phones.md) |

Quotients, estimates for each hour and counts per 1,000 are widened too, which they had not all been. The first bar was 4 standard deviations, and a healthy fleet in an existing test passed it by chance.

**Old apps.** A census counts the apps whose schema differs from its own, newer ones too. So it bounds the old apps of any job whose schema is no newer. If it shows some, [the respondents](counting-respondents.md) of each schema are asked. If nothing measured a new enough schema, and the log shows an older one, every row lacks phones. None of this depends on the present schema.
At first the census from before the schema grew was asked instead, which [failed both ways](bugs/an70-an75-what-the-census-cannot-tell.md).

## Results
`unmarked_intervals_and_lower_bounds_hold_on_any_fleet` draws 1,000 weeks. It judges counts, quotients, arithmetic and counts per 1,000, in releases, sums and days, and apart in the rows that have silent phones. Those have up to 21 warnings each, where the test had limited them to twice the fleet's rate.
Of its 28 kinds of claim, the worst holds 96.3% of the time. That is 5.7 standard errors over the bar of 93.7%, so other seeds would fail under once in a million.

## What it costs
- **Large fleets say "at least" far more often.** Over about 700 silent check-ins a day are shown, and a fleet's new installations alone can be more. The mark is true, and counts per 1,000 phone-days stay unmarked unless old apps are the cause. [No counter of first days can narrow it](counting-respondents.md#new-installations).
- In a fleet with no silent phones, the noise of the census still raises each upper end, by about 1,200 for a typical count at epsilon 1, whose small cohorts had 2,700. That is reckoned.
