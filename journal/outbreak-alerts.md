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

## The first version, on raw totals
It is in `6e780f4e`, with these figures.
Its simulation used the example job, the aggregators' noise and threshold, and the real test. Counts are drawn for whole regions, with daily and weekly rhythms.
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

## The second, on what readers are shown
The first knew one shape of job, and none of a release's marks. An alert on overruled warnings or on failed loads was refused, and the hint led to a second refusal.

| Option | Verdict |
|---|---|
| Add each further shape to the test on raw totals: wide and narrow counters, mean counters, units | Not built. It would be a second estimator, and would drift from the first |
| **Take each reading's standard error from the interval in the release's report** | Chosen. Any rate, average or percentile then works, and so will later forms |
| The interval's lower side, for a rise | Rejected on paper. It is cut off at zero, so a small rate would look precise, and each positive reading would add up to 1.2 to the sum |
| Test a limit by whether one interval is beyond it | Rejected on paper. A cohort at its limit would fire in one release of 40. The same cumulative sum is used, with half the alarm level |

The constants for a rise did not change. We expected the second version to be slower, since it uses the observed rate's error where the first used the baseline's, and since values below zero are cut off. That shows only in the smallest region:

| Phones, and rise | Median hours: first; second | 90% within: first; second |
|---|---|---|
| 1.1 million, 10× | 3.1; 3.1 | 4.1; 4.1 |
| 1.1 million, 3× | 6.1; 6.1 | 9.1; 10.1 |
| 6.6 million, 3× | 4.1; 4.1 | 5.1; 5.1 |
| 110,000, 10× | 7.1; 9.1 | 13.1; 16.1 |

In return, forty runs gave one false alert where the first gave nine. These runs also had an update, in which the share that answers grows tenfold over two days. A real phone is asked what it counts for a warning of each age, and the numbers of such phones are drawn.
No rate of false alerts has been measured for limits, for daily releases, or for rates of events.

**Marks.** A release that is `unverified` is passed over. So is a share of check-ins that is `after_outage`, since each upload then holds more time; `warnings_recent` never has that mark. The rest are named in the alert.

**Cost.** A report is dearer than a raw total, and three weeks have 504. A front keeps each release's readings, and makes those of the last two days again each hour, while their marks can still change.

**Phones that cannot answer.** Earlier SDKs lack `warnings_recent`, and the schema's size does not show that. The compiler gives such a question the third edition, so it gets that edition's roll.

## The manual's table

- Forty runs of 28 days and 240 regions had one false alert in all, and none from an outage of six hours or an app's update.
- What a phone counts, the noise and the estimates are the product's, and the number of phones of each kind is drawn: `RUNS=40 cargo nextest run --workspace --lib --no-capture alerts::tests`.
