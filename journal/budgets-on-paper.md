# Ways to stretch the privacy budget, in simulation

Three designs came before [the default that was built](right-answers-by-default.md), [rates per phone](rates-per-phone.md) and [room for 200 jobs](room-for-200-jobs.md).
Their figures are from models in NumPy of 40 million phones, which are not in the history.

*Guess* is the fleet that the schema expects. *Tail* has log-normal chances of a warning, and *heavy* adds bursts. *Wave* has a regional outbreak of ten days.
*Clumps* and *groups* have very busy phones, and were held out when constants were chosen.

## The problem
At `a628eab1` the main example took 55% of the budget, and 82% of that paid for the column `uploads`, which was precise only for the threshold's sake.
A warned phone used 3% of what thirteen other examples reserved, and 15% at the 99th percentile.

## Each change alone
A gain is the factor by which the budget, in ρ, can fall with no column noisier, and none with 5% more error. Rows with † are algebra.

| Change | Gain on *guess*; *heavy* | Remarks |
|---|---|---|
| Apply k to all of a cohort's phones, warned or not | 2.85; 2.45 | It changes what k means |
| A meter that scales an answer down, and never drops it | 1.46; 1.16 | 13.7; 3.4 for the median job |
| The existing meter on every job, tuned with hindsight | 1.26; 1.13 | It silences the phones that a bad model hurts |
| One joint L2 bound a day, in place of caps | 1.04; 1.02 | Up to 2.8 with three cohorts |
| Exact Gaussian accounting † | 1.09 | It needs a new proof for discrete noise |
| The exact tail in the threshold † | 1.11 on `uploads` | |
| Sharing marginals among jobs, optimally † | 1.01 | 2.6 for all 129 tables of up to three columns |
| Least squares over a job's releases † | 1.05 daily, 1.31 six-hourly | |
| Least squares over a `ROLLUP` † | 1.00 | |
| Noise that is correlated over days † | A loss | A month's total gains 3.6, and each day loses 4.5 |

So the matrix mechanism, correlated noise and tighter accounting were not built.

## The first design: a meter that scales
It took the first two rows, and one small table that measures what the scaling removed. These are errors relative to `a628eab1`'s on the same fleet.

| | Guess | Tail | Heavy | Wave |
|---|---|---|---|---|
| 105 jobs in the budget of 14 | 0.75 | 0.52 | 0.41 | 0.71 |
| 14 jobs in a fifth of it | 0.83 | 0.62 | 0.47 | 0.85 |
| The same, with k as it was | 1.47 | 1.18 | 0.76 | 1.78 |
| The same, with nothing measuring the loss | 3.11 | 3.77 | 2.73 | 4.69 |

**It was wrong.** It scaled the price of `uploads` too, though an aggregator adds exactly 1 for each cell. It also never tested an interval.

## The second: overbooking
Jobs reserve only the cost of `uploads`, and share a pool that is booked eight times over. A phone whose pool is low drops its narrow counts, and then its wide ones.

| | Guess | Tail | Heavy | Wave | Clumps | Groups |
|---|---|---|---|---|---|---|
| 14 jobs, with narrow and wide counts | 1.28 | 0.98 | 0.58 | 1.11 | 0.58 | 0.79 |
| 105 jobs that divide the budget | 2.67 | 2.05 | 0.95 | 2.48 | 0.98 | 1.39 |
| 105, overbooked, dropping | 1.21 | 1.04 | 0.68 | 1.09 | 0.61 | 0.98 |
| 105, overbooked, scaling | 1.22 | 1.07 | 0.67 | 1.16 | 0.57 | 0.98 |

All the gain came from overbooking, and none from scaling. Booked 15 times over, only 75% of intervals held on *groups*. At eight times 93% did, and 70% in the worst job.
With one pool for all teams, one team's wrong guess raised everyone's error 5.5 times.

**Its averages hid its fault.** Judged cohort by cohort, it silenced the busiest 3% of phones on two fleets, and the worst cohort's interval never held.

## The third, which was built: divide, and ask per phone
These are half the widths of rates' intervals, in points. The first three columns are at epsilon 1.

| Cohort | By rows | With bounds tuned by hand | Per phone | Per phone, 100 jobs | 200 jobs, 400 million phones |
|---|---|---|---|---|---|
| A canary on 5% of phones | 6.4 | 0.88 | 0.48 | 0.86 | 0.16 |
| The largest of missed scams | 7.5 | 1.17 | 0.61 | 1.07 | 0.20 |
| An experiment's arm | 5.6 | 0.84 | 0.53 | 0.95 | 0.17 |

So a hundred jobs per phone are about as sharp as sixteen tuned ones were. Five jobs were then drawn 1,000 times on each fleet. Even exact intervals would read about 93% in the worst cohort.

| Fleet | Rates' width over the tuned one: by rows; per phone | The worst cohort holds: rates; counts | Counts' median error: by rows; per phone |
|---|---|---|---|
| Guess | 2.8; 0.63 | 93.1%; 95.5% | 11%; 11% |
| Heavy | 3.4; 0.61 | 93.6%; 94.5% | 11%; 12% |
| Wave | 2.9; 0.63 | 93.7%; 95.1% | 11%; 11% |
| Small waves | 4.7; 0.94 | 93.9%; 95.3% | 5%; 6% |
| Clumps | 3.1; 0.81 | 93.3%; 94.2% | 17%; 21% |
| Groups | 4.9; 0.58 | 94.8%; 94.8% | 11%; 15% |

The price is noise 2.4 times as large, so that a job by region releases 91% of events and not 99%.

## Faster answers
From an event to the screen, by the SDK's schedule, with every phone online:

| Releases | Median, hours | 90th percentile |
|---|---|---|
| Daily | 25.1 | 38.3 |
| Six-hourly | 16.6 | 31.7 |
| Hourly | 14.2 | 29.3 |
| With slots of 15 minutes | 13.0 | 28.2 |
| Hourly, with four check-ins a day | 4.7 | 8.5 |

Faster servers gain almost nothing, and four check-ins cost four times the capacity. So [alerts](outbreak-alerts.md) estimate from the phones that have already uploaded.

If phones kept 28 days of events, one hour's phones could answer about their last week within three hours, to ±0.3 points for 0.6% of the budget. That was not built: phones would hold a month of events.
