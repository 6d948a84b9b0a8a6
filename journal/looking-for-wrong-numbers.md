# Looking for wrong numbers

## The problem
The share that answered, rolls, named denominators and integers beyond their range were new, and only their authors' inputs had met them. So we read the manual as an analyst would, and tried to get a wrong number, a missing mark or a false one.
The programs were debug builds of `27793497`. Each figure is from one run. Causes come from reading the code, and no fix was tried.
Findings 1 to 4 were listed as AN90 to AN93, 5 and 6 as AN94, and the false marks as AN95. All but the third were mended with [the share of a region](the-share-of-a-region.md).

## What was tried
| | |
|---|---|
| Clusters | Two of three nodes, one after the other, on a test clock. They took about 350,000 and 180,000 uploads from the reference phone, over seven and nine days |
| Fleets | Regions of unequal size. A warning on 30% of phones, and on 60% in BR, so the true rates are 300 and 600. Each upload covers 24 hours. There was an empty period, one of 500 check-ins, and an empty day |
| Who skipped | The driver left out a job's cells for apps that lack a column which it reads, and for phones with domains off. The real SDK's skipping was not tested |
| Jobs | Six-hourly and daily, by region, `ROLLUP`, domains, `event_date`, `check_ins`, a day from noon, and aliases to and from `region`. The schema gained a column, and later a region |
| Formats | The table, JSON, JSON Lines, CSV and Prometheus. Not Parquet or the console |
| The Python SDK | Four phones with integers beyond their ranges, against 39 tests, eight groupings, and sums, averages and a percentile. Tests were compared with SQLite, or by hand |
| `tally job try` | Over 80 queries that mix tests and numbers or quote columns, and 55 event files and folders |

## Wrong numbers

### 1. A region's phone-days do not fall when its phones skip the job
The guide admits that intervals miss absent phones that are all in one region, and says to watch that region's phone-days for a fall. Often they do not fall, and the region's rate is divided by phones that did not answer.

Add a column `theme`, and create a job that reads it. Let half of one region's apps lack it.

| The job | Got for that region | Right |
|---|---|---|
| `WHERE theme = 'dark' GROUP BY event_date, region`. BR is 10,000 of 100,000 phones | Rate **301 (243 to 512)**, phone-days 10,367, "95.0% answered" as on every row | 600, and 5,000 phone-days answered |
| `COUNTIF(theme = 'dark') FROM check_ins GROUP BY region`. ID is 8,000 of 152,000 | **3,884 (3,577 to 4,333)**, phone-days 9,085 ± 2,599, no `partial` | 8,000, or a sign that half are absent |
| The same fleet, on events by region, with six-hourly and daily releases. This is the daily one | Rate 159 (89 to 318), phone-days 9,085. The two whole regions' rows are marked `partial`, and this one is not | 300, and 4,000 |
| `WHERE link_domain = 'evil.com' GROUP BY region`. A tenth of BR names domains, and half of the rest | Rate 65 (53 to 733), phone-days 38,122, "39.7% answered" | 600, and 4,000 |

**Cause.** `Reading::phone_days` takes `coverage`, which the absent phones do answer. Jobs by `event_date` or on `check_ins` have no roll of their own, and a roll for domains has no regions, so those fail in a fleet of any size.
In the third case `is_better` weighs the absent of the whole fleet against the roll's noise, so it fails only while they are under about 5,600.
`coverage` already has `other_schema` by region, which showed 6,195 ± 445 for 6,000 old apps in BR on another day.

### 2. A sum over days divides all days' events by only some days' phone-days
Create a job by `event_date, region`. Let BR have 2,100 phones for eight days, all of which answer. Give `tally release sum --by region`.

- **Got:** a rate of **1,439 (359 to 18,884)**, and 8,028 (5,934 to 30,924) phone-days. A second job gave 1,152.
- **Right:** 600, and 16,800. The interval holds, but the estimate is biased, and more days do not cure it.
- **Cause:** `coverage::sum` leaves out of its value each instalment that is under 3.5 standard deviations, which is about 2,160 phones. Five of the eight first instalments were left out, and their events stayed in. It affects regions near that size, in a fleet of any size.

### 3. Integers beyond their range
`ms` is from 0 to 5,000, `tries` from 1 to 5, `drift` from −10 to 10, and `flagged` 0 or 1. These are what the SDK's history says it sent.

| SQL | Recorded | Got | Right | Cause |
|---|---|---|---|---|
| `GROUP BY DIV(ms, 1000)` | 7,300, or −5 | No cohort | 5, or 0. `SUM(DIV(ms, 1000))` gives those | `clamping::clamped` rewrites the filter and the counters, and not the dimensions |
| `GROUP BY LEAST(tries, 3)` | 0 | No cohort | 1 | The same |
| `COUNTIF(tries > drift)` | 7 and 6 | 0 | 1, since a value "is compared as it is" | Probably compiled as a table over the ranges, in which 7 is 5 |
| `COUNTIF(flagged)` | 2 | 0, and `COUNTIF(NOT flagged)` is 1 | 1, as `SUM(flagged)` is | Probably compiled as `flagged = 1` |

The first two are near AN87, and the plan says that `GROUP BY` has no cohort for such a value. But it also says that functions take the nearest end, and here that end has a cohort. A histogram loses its slowest scans.

### 4. A rate for domains is not divided by what its name says
A job by `link_domain` had 152,000 check-ins, of which 39.7% (39.3% to 40.0%) answered.

- **Got:** `n_per_1000_fleet_phone_days` of 310 (116 to 396), from a count of 18,728 (18,499 to 59,297) and 60,398 phone-days.
- **Right:** the guide says "of the whole fleet", which gives 123. Dividing by those that answered is the better number, so the guide should say so. A job that only tests a domain, by region, divides by all phones.
- The lower end should then be about 290. `Answers::with_days` takes every check-in outside the roll as one that may have answered, although the same release shows that they did not.

## Missing rates
**5. A new region has no rate until `coverage` renews,** which was 23 days away. Add MX to the schema, and create a job by region. MX had 24,000 of 72,000 phones, and its rate was `unknown`, with no reason given.
The job's own roll had MX. `is_better` prefers `coverage`, which does not list it. Jobs by `event_date` lack it too.

**6. Six-hourly rates need large regions.** A region needs 2,926 check-ins in each period, and its phone-days are ± 5,537. One period of 500 check-ins leaves a whole sum with no rates, even a sum of whole days that `coverage` measured.

## False marks
| | Steps | Got | Cause |
|---|---|---|---|
| 7 | Add a column. Create jobs that do not read it, one of them six-hourly. Let 2.6% of 152,000 apps lack it | Every job, daily ones too, has `older_apps`, often as its headline. So did a job made after a second change, when all 72,000 apps had its schema | `Sources::of_rolls` prefers any roll to the count by schema, and `with_schema` can read only the latter. The fallback demands exactly the schema of `coverage` |
| 8 | Add a region, and read a release that ended five days before | It gains `unlisted`, which takes over its headline | `Caveat::outgrown` goes by the newest schema, whatever the release's hours |
| 9 | Read the day after an empty one | Six-hourly releases have `after_outage`, and the daily one does not. Both have rates by the phone-day | `set_shares` tests the deprecated `denominator`, which stays `check_ins` beside a roll. Such releases also lack the fleet's phone-days in JSON and Prometheus |
| 10 | Add up a day that has no check-ins and one that has | Each count says "at least", and each quotient has a `*` | A cohort that is absent from an empty release is taken to be withheld |

## What held
- The share that answered held the truth in every release whose headline was read.
- A region's six-hourly and daily rates agreed within their intervals, wherever both were known and all its phones answered.
- `region AS country` was divided by the region's phone-days, and `home AS region` by the fleet's.
- Every query was right or was refused. So was every test of one column against constants, beyond the range too.
- Every event file was read rightly or refused, but for a few that nothing could tell from good ones, such as a spreadsheet's row of totals. A file's own `region` silently outranks a folder named `region=BR`.

One suspicion was wrong. A `SUM` seemed to take 7,300 and not 5,000, but that was the reference phone, which has no schema. The SDK sent 5,000.

# The second search

The fixes above had met only their authors' inputs, and so had [`(other)`](a-cohort-for-other-values.md), [homes](homes.md) and the sandbox. So we searched again, with other inputs.
The programs were debug builds: first of a merge from before those three, and then of `eaf1b6c1`. Each figure is from one run, unless it says otherwise. Causes come from reading the code, and no fix was tried.

## What was tried
| | |
|---|---|
| The first cluster | 379,364 uploads from the reference phone, over 13 days. The schema grew three times. In one region 40% and then all of the apps lacked a column. There was a period of 500 check-ins, and an empty day |
| The second | 165,200 uploads over 8 days. Its group was split into 3 shards and then 6, between uploads of a day. Phones had a model and a number beyond their ranges, and later a region that the jobs did not list |
| Who skipped, and who sent `(other)` | The driver did both by the protocol's rules, since the reference phone does neither. **No real SDK that knows of `(other)` was tested** |
| Formats | The table, JSON, JSON Lines, CSV and Prometheus. Parquet was written and not read. Not the console |
| `tally sandbox` | Nine jobs, with a Python SDK from just before `(other)` |
| `tally job try` | Seven queries. It refuses a value beyond its range, so it cannot show `(other)` |

## The ten findings
| | Now |
|---|---|
| 1 | With 60% of a region answering, its row said 59.9% to 60.7%, by `event_date`, on `check_ins` and in a `ROLLUP`. Its rate was 585 and 613 for a true 600, and whole regions had no mark |
| 2 | A region of 2,200 phones had 4,747 phone-days for a true 4,400, in a sum of the two days that had its events |
| 3 | All four cases are right, and so are `DIV(ms, 100) > 10`, `ms <= 5 * 1000`, a `CASE`, three sums and an average |
| 4 | The rate for a domain was 318 (243 to 591), for a true 326 |
| 5 | A new region has a rate from its job's first day. But see AN100 |
| 6 | A sum with a period of 500 check-ins has rates. A six-hourly release still needs large regions |
| 7 to 10 | None of those marks came back |

## What did not hold

### AN100. A new region is given the fleet's share
Add MX to the schema while `coverage` runs, and then a column `tier`. Create a job by region that tests `tier`. IN has 25,600 phones, which all answer. MX has 16,000, and half of them lack the column. Each phone has one warning.

- **Got:** for MX, "80.3% answered", and a count of 7,571 (6,945 to **13,445**). IN has no mark, so most of the absent are allowed for nowhere. The second cluster gave 80.0% and 12,800. Sums and jobs by `event_date` show the same share.
- **Right:** 50%, and an upper end of at least 16,000. The rate and the phone-days held.
- **Cause:** `exposure::share_in` falls back on the fleet's share wherever `coverage` has no row for the region. The job's roll and the fleet's absent would bound it.

### AN101. An estimate under its own lower bound
5,730 phones each named one domain once, in a job with epsilon 1.05.

- **Got:** 5,753 uploads, a narrow total of 5,655 ± 288, a wide one of 866 ± 3,741, and an estimate of **4,170 (4,169 to 18,744)**.
- **Right:** 5,730. The truth is never under the narrow total's truth, so the estimate should not be far under that total.
- **Cause:** `Ratio::estimate` follows an unluckily low wide total with no floor, and the interval is stretched down to it. It was under the narrow total's lower end in 12 of 1,920 counts of two later runs.

### AN102. The sandbox denies a row that was sent
Give it a job with `HAVING COUNT(*) > 1000`, which one phone cannot pass. The phone's history has `region IN: n 1`, and the sandbox prints "No upload had a row for it."
It also leaves out a `ROLLUP`'s subtotals. `sandbox::rows_of` reads only the report's `rows`.

### AN103. The wrong reason for leaving `(other)` out
`HAVING model_version > 3` drops the 6,000 phones of model 17, as the guide says. But the result has "No caveats", and says that the row is left out by its noisy numbers.

### Smaller things, which are not listed
- With 14,000 check-ins, all on the newest schema, every job had `older_apps` as its headline. With 20,000 none had. The noise hides whether 99% have the schema.
- A job in JSON that names no schema is taken to need the newest. During a rollout one said "79.0% answered" beside exact counts that added up to every check-in.
- A test deployment does not lift the privacy limits for a job in SQL. The guide makes that exception only for the aggregators' limits.
- A trial's headline counted 300,000 check-ins of 400,000 phones, when a quarter of them added nothing to the job.

## What held
- **Totals with several shards.** A job with no noise had exactly the uploads and hours that were sent, on each of the four days around the splits, and in sums of 8 days and of 32 periods.
- **Noise with six shards.** In 768 wide totals its standard deviation was 0.996 of the stated one. Intervals held 97.0% of those counts, and 97.8% of 1,152 with one shard.
- **`(other)`** had the right count in releases, sums, subtotals, comparisons and exports, and always said "at least". As a region it has no rate. Arithmetic on its label is unknown, and so is a sum that would need that. CSV tells it from a subtotal.

## Wrong guesses
- Six-hourly sums read 27% to 54% high, and their first 25 wide totals were 2.7 standard deviations high together. We suspected a bias. In 1,920 fresh totals there was none: the two runs' means were −1.05 and 0.12 standard errors.
- A region's hours were 3.5 standard deviations low on the day of a split, so we suspected the shards. The exact job and the noise above say that it was chance.
- A new region's phone-days were 35,104 ± 9,723 for a true 48,000. That was its roll's noise, and a second roll had them within its interval.

## What was mended after the second search
- **AN100, in part.** The share of a region that only the roll counts now reaches down to roll ÷ (roll + the fleet's absent), so its counts' upper ends hold. We first let it reach up to 1 too, which is true, but the row then lost its mark. So its estimate and upper end are still the fleet's, and a region whose share is no better than a marked fleet's is marked too. Taking the listed regions' absent off the fleet's would mend that, and was not tried.
- **AN102.** The sandbox prints every released row.
- **AN103.** The sentence no longer gives a reason.
- **AN101** stays. A floor at the narrow total would bias every sum of such estimates upward, and we did not measure by how much.
