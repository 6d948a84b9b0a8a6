# AN70 to AN75: what the census cannot tell

An independent test of `c0738741` found these in and around [the rule for silent phones](../phones-that-do-not-answer.md). Each took only plain use.

| Id | How it showed | Cause |
|---|---|---|
| AN71 | Half the apps lacked a column. A job on `check_ins` that tested it read 4,022 ± 49 for 8,000 | `Logged::of` asks no census unless old SDKs matter to the job, so old apps are not allowed for either |
| AN72 | A six-hourly release read 17,239 (17,238 to 19,471) for 36,000, on the day that old apps became half the fleet. The next day's was marked, though whole | A release goes by the last census that has ended, so that it never changes |
| AN73 | After a job for a newer schema, old apps joined, and a count read 17,935 (17,716 to 22,284) for 36,000 | The census from before the schema grew bounds the old apps only if nobody joins |
| AN70 | 1,000 new installations among 131,000 check-ins on a job's 28th day marked all its later counts and rates | Whoever skipped that day's census is taken for a wiped phone with an old SDK |
| AN75 | All apps got a new column before its first job was made. Running jobs then said "at least" | The census from the day before that job already counts those apps as others |
| AN74 | `COUNT(*) * score` read 42,143 for 84,000 in a sum, without its mark | No column is known never to be negative, whatever its range |

**Cause.** All but AN74 have one. The front took a census of other hours, other phones or several schemas together, and guessed the rest. That had been patched three times.

**Fix.** It now [counts the respondents](../counting-respondents.md) of each schema, in the release's own hours, and with a job as old as the one that it measures. That page has the options and the costs. Every job that has a count which can be whole goes by that rule, and so do those on `check_ins`.
For AN74, a column is never negative if the job's range for it is not, and the schema has added no values to it.

**Tests.** `respondents::an70_…` to `an75_…` in `commands`, and `an74_…` in `lib/results/src/report.rs`.

## Five more, which were suspected
| Suspicion | Finding |
|---|---|
| A job with bounds that reads `was_reported` says that every SDK can answer | True: version 0.1 lacks the column, and skips it. Such a job now has `coverage` measure that share. The test is `respondents::a_job_with_bounds_…` |
| A day by `event_date` allows only for late phone-days, and late actions come with none | True. A job that reads actions now allows for all that the thresholds can hide, which raises a region's upper end by about 9,000 uploads' worth at epsilon 1. The test is `a_day_allows_for_the_late_actions_…` |
| `0a02a54c`'s SDK sends no late actions, and counts as able to answer | True, and it is [KD3](kd3-late-actions.md) on those phones. One whose user acts late sends the same as one whose user never does, and no column tells its SDK from today's. KD3's row says so now |
| After `tally release give-up` of a release of `coverage`, others say `coverage_pending` for ever | True. They now go without it. The test is `respondents::a_release_no_longer_waits_…` |
| A sum over releases that are not out says "at least" | That is right. It happens only for hours that were asked for, or that lie before one which is out, and their uploads are missing from it. `lacks::a_sum_lacks_the_hours_…` has both cases |
