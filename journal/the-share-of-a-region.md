# The share of a region

## The problem
[A search for wrong numbers](looking-for-wrong-numbers.md) found that a region whose phones skip a job kept all its phone-days. With half of its apps too old, its rate read 301 for a true 600, and its row had no mark.
A new region had no rate, and a rate for domains had a lower end at a third of the truth. All came from one place that chose between `coverage` and the job's roll, for the whole fleet at once.

## Options
The figures are for one day at the default budgets, as 95% margins. Only the last option was built, and the others' are reckoned.

| Option | Verdict |
|---|---|
| Always divide by the job's roll | ± 5,537 phone-days in every region for good, against ± 2,599, so 5,000 phones would have no rate. A job by `event_date` would need seven more counters, at about ± 1,900 each |
| Choose between the two in each region | The same noise just where phones are absent, and a threshold under which the bias does not cancel in a sum |
| Use only `other_schema`, which `coverage` has by region | Free, and ± 445 phones. But it counts newer apps with older ones, and knows nothing of domains |
| Allow in every region for all of the fleet's absent | Needs no roll. With 1% of 40 million absent, every region under 440,000 phones would say "at least" |
| **Take time from `coverage`, and read every measuring release as a bound on the region's share of it** | Chosen. A roll's count of check-ins is ± 690, eight times better than its hours. The last two options are among the bounds |

## The rule
It is [the rule for the fleet's share](the-share-that-answered.md#the-rule), applied to the check-ins that `coverage` counts in one region. It is in `exposure.rs`.

| At least | At most |
|---|---|
| The job's roll, in that region | The same, with the threshold for each period that withheld the region |
| All but the fleet's absent | All, or the most that answered in the fleet |
| All but `other_schema`, if `coverage` was made for a schema that will do | `other_schema`, if it was made for one that will not |

- Unless the fleet lacks four standard deviations of phones, every share is exactly 1. So a healthy fleet's numbers are as they were, and up to about 1,500 absent phones go unseen.
- A share of check-ins is not a share of time. It is widened for absent phones that cover up to half more or less time than the rest. Where the roll's own hours give a narrower interval, as they do once a region has some 25,000 absent phones, they are used instead.
- A region that `coverage` does not list is a share of the fleet's row. That also gives it the days of a job by `event_date`.
- The row's share sets its upper ends and its mark, so a whole region is no longer marked for another's absent.
- Hours that make up no whole day go by the roll alone, and have phone-days but no share by region. We did not borrow a region's size from the day before, since check-ins that follow the sun would then look like absence.
- A period that is too quiet to measure is taken to be like the others in a sum, and the upper end allows eight days for each of its check-ins.

Jobs by `event_date`, and those by region on `check_ins`, now have rolls once their phones can differ from those of `coverage`. The 23 examples need no more than they did.
Phones that have domains off skip only a job that reads a domain or is opaque, and `check_ins` has no domain. So the roll for domains by region is opaque, and gives each region a made-up domain. It can have no subtotal, so such a job has two rolls.

## Results
`sums::tests::regions` draws 10,000 fleets of each kind, of 100,000 to 40 million phones. In one region 5% to 70% are absent, and 0.6% are new or wiped everywhere. The bar is 93.7%. Each cell is for the rows of that region, and then for the others.

| The absent | Counts | Of all its phones | Phone-days | Rates | Shares |
|---|---|---|---|---|---|
| Old apps | 96.5%, 96.5% | 99.98%, 96.5% | 96.7%, 96.1% | 99.9%, 96.0% | 97.5%, 94.9% |
| The same, by `event_date` | 99.0%, 99.1% | 100%, 99.1% | 95.5%, 98.9% | 99.97%, 99.3% | 97.5%, 94.9% |
| The same, on `check_ins` | 97.6%, 97.5% | 99.8%, 97.5% | 96.9%, 96.1% | | 98.7%, 99.8% |
| Old apps whose check-ins cover 34 hours | 96.5%, 96.5% | 99.98%, 96.5% | 96.6%, 96.0% | 99.9%, 96.0% | 97.7%, 94.9% |
| Phones with domains off | 96.8%, 96.6% | 99.98%, 96.6% | 97.9%, 95.8% | 96.1%, 94.3% | 97.2%, 99.6% |
| Old SDKs | 96.5%, 96.5% | Not promised | 95.0%, 95.1% | 96.3%, 96.3% | Not promised |

With every region's share forced to 1, all but the last row fail. The lowest figure, 94.3%, is under the nominal 95%. We guess that this is because a whole region's share is its noisy roll cut off at 1, so its phone-days read about 150 low.

`sums::tests::fleets` had judged a rate by phone-days that included the absent, which was the fault itself. It now judges by those that answered. It again holds a count to the whole fleet's events, unless the absent add more to its row than their share of the phones, and again demands that an eighth of the counts in sums and days are lower bounds. In single releases 5.9% are, so the floor there is 4%: the old rule reached an eighth by marking whole counts.

## Smaller faults
| Fault | Cause | Fix |
|---|---|---|
| A sum over days had 8,028 phone-days for 16,800 | An instalment's phone-days were left out if they were within noise, and its events were not | They count whenever the row has events from that instalment |
| `older_apps` on a job that reads nothing new, and `unlisted` on releases from before the value | Readers knew only the newest schema | The ledger gives each earlier schema with the entry that replaced it, and a release goes by the one in force when it was charged. A front can lie about that history, as it already could |
| `after_outage` on short releases | It went by the deprecated denominator | It goes by whether the phone-days are known |
| "At least" on a sum with an empty day | An empty release was taken to withhold every cohort | One with no check-ins withholds none |
| Hours before a job's first roll read "100% answered" when half had | They took the day before's share for good | They take their own day's, once it is out |
| After a column gains values, a job that groups by it said that old apps had not answered, and divided by the new ones only | `least_schema` was the first with all the values, and phones skip for less than that | It is found by the phones' own rule. `older_apps` still goes by all the values |

The last was found by reading, while this rule was being written: a share that divides rates must be of the phones that truly answer. A job that was logged before keeps its note. In a rollout its rates can read high, and their lower ends allow for that.

## Wrong guesses
- We meant to show that a release was from before a new value by the phones' own schemas, which needs no history. But a phone reports its old schema for up to two days after it has begun to record the value.
- We thought of making old apps skip a job that groups by a widened column, so that the old note would be true. A comparison of two models would then lose the old model's phones.
- The doubt about wiped meters in a long job was first counted among the fleet's absent. That would have marked every small region of a healthy fleet, so it is spread evenly.

## What no design mends
- **A phone that skips `coverage` too** is in no region. Its region's rate is right, and its count is short.
- **The day after an outage**, in a job that does not group by `event_date`. Its uploads hold two days' events, and the job did not ask which day each is from.
- **A count beside a test of a domain.** If phones with domains off answered, they would add to that count and never to the test's, and every quotient of the two would be wrong instead.
- **`uploads` beside actions, in a logged job.** Its question cannot change, and one phone that acts late sends what two phones would.
