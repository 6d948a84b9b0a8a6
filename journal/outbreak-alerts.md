# Outbreak alerts

## The problem
The Prometheus rules never fired for a tenfold outbreak in Nigeria. An hourly job on warnings withholds nearly every region, so Nigeria first appeared below three times the threshold, and was then its own baseline.

## The design
| Choice | Instead of | Why |
|---|---|---|
| Count check-ins with a warning in the last three hours | Counting warnings | Every phone is in its cohort, so regions are released before the outbreak too |
| A share of check-ins | A count | Uploads that pile up after an outage raise both sides |
| 83% of ρ on the numerator, 14% on `uploads`, 3% on the denominator | A third each | By arithmetic, 37% less noise where it matters |
| A cumulative sum against the same three hours of the last seven days | A test of each hour | A threefold rise is within one hour's noise |
| Work alerts out again from three weeks of releases | Storing the sums | Every front and every verifying reader agrees, and there is nothing to lose |
| Each front calls the webhook, with the same ids | One sender, chosen through the ledger | A repeat is harmless, and it needs no new entry |

The sum's constants come from a NumPy model, and were not tuned again. We added three things, and measured none alone: the baseline's own noise, which a pile of uploads multiplies; keeping alarming hours out of
baselines until under four days are left; and starting after four days, and not seven.

## Measured
`RUNS=40 make one IN=outbreaks FLAGS=--no-capture` uses the example job, the aggregators' noise and threshold, and the real test. Counts are drawn for whole regions, with daily and weekly rhythms.
Each row has 4,040 outbreaks. The hours include an assumed 1.1 for the release.

| Phones, and rise | Median hours | 90% within | The model's median | Aim |
|---|---|---|---|---|
| 1.1 million, 10× | 3.1 | 4.1 | 3.1 | 5 |
| 1.1 million, 3× | 6.1 | 9.1 | 6.1 | 8 |
| 6.6 million, 3× | 4.1 | 5.1 | 4.1 | 6 |
| 330,000, 3× | 14.1 | 23.1 | 12.1 | 16 |
| 110,000, 10× | 7.1 | 13.1 | 7.1 | 10 |

Forty runs of 28 days and 250 regions, each with a six-hour outage, gave nine false alerts, at most two in a run, and none in the day after the outage. That is worse than the model's two, and we did not trace why.

## Limits
The model never found a doubling among 110,000 phones. The rule for new domains has one test, and no measured rates.

## Phones that cannot answer
Phones with the SDK of 0.1 lack `warnings_recent` and skip the job, yet its releases said that 100% could answer. We had taken only sampled jobs and jobs by whole days to be new.
The same held for every other column that the SDK has gained: `hours_covered`, `schema_size`, the covered days, and `was_blocked` and `was_reported` in a job with bounds.

| Option | Verdict |
|---|---|
| Go by the columns' names | A schema of 0.1 may declare its own `was_blocked`, and all its phones answer that |
| Give the question an empty `sample`, as the coverage job has | On a table of events it changes what a phone sends |
| **The compiler, which has the schema, notes it in the job** | Chosen. The share is then measured as for a sampled job. A job that is written without SQL must set the note itself |

## In the demo
Its four days are exactly a baseline, so the outbreak comes on the fifth morning. One recent warning is common on its phones, which leaves a rate little room to rise, so its job counts check-ins with two.
