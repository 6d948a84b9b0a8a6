# KD3, JN6: an action over three hours after its warning was never counted

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** A report four hours after its warning, just after a check-in, was in no upload on three phones of three. A simulation had put such actions at 1.0%.

**Cause.** Jobs that read actions count a warning once, after three hours, and nothing could follow.

**Fix.** A row remembers what it was counted with. An action of a new kind makes it due again, and each counter then gets only what it has gained. Warnings are kept for a week for this, and make way first when the store is full. Our first design split the row in three at each late action. Two snapshots in one row do the same, and stay exact when an upload is carried.

**Test.** `kd3_` in `phone`.

**Cost, and what is left.** Warnings stay on the phone for a week, where it was about two days. No upload can take a count back. So a count of `none` stays too high, and `GROUP BY action` leaves the warning in its first cohort, since to add it to the second would count it twice. An action after a week is dropped with no error.

## Why the rest cannot be fixed for logged jobs
Take two phones whose users have done nothing for three hours. One reports the warning a day later. The job's definition has both send it as `none` in their next upload, and that release never changes (P2).
Later uploads can only add, so no sum of releases can move the warning to another cohort, or lower `none`. A longer wait, or a counter for what is taken back, would be another job. `known_issue_kd3_` shows it.

## Two attempts
Both are in commit `2b082bb4`, where the variable `TRY` picks one. 240 phones each had one warning, and checked in daily. 72 users reported it at once, and 24 after two days. The job grouped by `action`.

| Design | `none` | `reported` | Both | Mean wait for a count |
|---|---|---|---|---|
| The truth | 144 | 96 | 240 | |
| As it is | 168 | 72 | 240 | 15 h |
| `add`: a late action also counts in its new cohort | 168 | 96 | 264 | 19 h |
| `wait`: the job waits for the whole week in which the user may act | 144 | 96 | 240 | 180 h |

The first counts a warning twice. The second is exact, but totals are promised within hours, and a job by `event_date` has no eighth day. A release is final and its counts cannot be negative, so any design that counts a warning before its last action has one of the first two errors.
The only way out is a second counter for what is taken back, in new jobs.

## A third attempt: twins
It is in commit `a7982cea`, as the option `late_actions = 'exact'`. Each count is compiled as a difference of two counters, as a sum that may be negative is, so the front needs no change. The twin's expression is NULL to earlier phones.
A new phone adds to it what a warning has lost since it was last counted. Caps and the meter apply as to any counter.

The same 240 phones read 136 and 88, in one run without noise. That is unbiased, but not exact: a late action touches two cohorts, and the phone draws one and doubles it.
These are the widths of the front's interval for one cohort of `COUNT(*) … GROUP BY action`, from made-up totals of which 2% are taken back.

| Warnings in the cohort | Epsilon 1, as it is | With twins | Epsilon 3.2, as it is | With twins | An error of 2% |
|---|---|---|---|---|---|
| 1,000 | 3,717 | 9,714 | 1,312 | 3,268 | 20 |
| 10,000 | 4,427 | 10,387 | 2,221 | 4,127 | 200 |
| 100,000 | 7,778 | 14,563 | 4,560 | 6,589 | 2,000 |
| 600,000 | 15,267 | 21,661 | 13,714 | 15,941 | 12,000 |

Twins gain only in cohorts of over about 100,000 warnings, so they cannot be the default. By region too, the job's cost to the aggregators went from 15 s to 26 s.
As an option they would keep the caveat, since earlier SDKs send them nothing and no roll counts those. The counts would lose their rates for each 1,000, and averages and percentiles would be refused.
And the exact numbers can be had without them: `COUNTIF(was_reported)`, `COUNTIF(was_blocked)`, and for those who did nothing, `COUNT(*) - COUNTIF(action <> 'none')`. No action lowers any of those counters. So we left twins out.

## Why new jobs are not refused either
The two phones above send the same uploads until the report, whatever a job or an SDK does, since nothing on them differs yet. So no design makes a release that comes within hours right about a user's last action. A design can only choose what later releases add, and the three attempts are the ways to do that: count twice, wait a week, or subtract at over twice the noise.

Refusing the jobs that have the caveat would take every example that counts `trusted` with it, every rate per phone that reads an action, and a rollout's usual aim. `COUNTIF(action = 'trusted')` has no exact form to name. Refusing only `GROUP BY action` and counts of `none` would leave those as they are, and stop SQL that the released guides allow, for an error of 0.9% to 4% of actions (simulated). So it stays a known issue.
