# A first answer within three hours

## The problem
Twenty questions were tried as a new user would, at 01:47 UTC. The first answer of a daily job was due in 47 hours, and that of an hourly job that renews in 24. Four things make up that wait.

| Cause | Delay | Needed? |
|---|---|---|
| A job starts at a round time, and at midnight if it renews | Up to 24 hours | Not at first |
| Its first release is of full length | A period | No |
| Grace, and the witnesses' signature | 65 minutes | Yes |
| A phone uploads once a day | An hour has a 24th of the fleet | Yes |

So a front logs a second entry under the job's name, its *lead-in*, which releases each hour until the job starts.

## When it runs
All figures are reckoned, and the last row's are tested at 35 times of day.

| Option | First release | Verdict |
|---|---|---|
| From the next whole hour | Up to 3 h 15 min | It misses three hours for 15 minutes of each hour |
| From the present hour, to the first midnight that is two hours away | 1.1 to 2.1 hours, and up to 2.7 for one with half an hour of uploads | Every first hour is short. It can touch two days, so a job's budget would depend on the hour of its creation |
| **From the hour that has 45 minutes left, to the next round time** | 1.8 to 2.8 hours | Chosen. It lies within one UTC day. Three jobs in four have their first hour whole, unless a new offer comes late |

A short hour has `hours_missed`, so its counts say "at least". A job that is created between 23:15 and 23:50 has its first daily release a day later than before, and 24 hourly ones meanwhile.

## Who pays
| Option | Verdict |
|---|---|
| A budget of its own | The name would cost more than its SQL says |
| The first term is a day shorter | A job of one day has no such term, and a renewal is no longer the same entry again |
| **The SQL's ρ and delta are spread over one day more** | Chosen. The noise of a job of 28 days rises by 1.8%, that of a week by 7%, and that of one day by 41%. Later terms keep the smaller budget. `start` opts out |
An amendment has no lead-in, so with the same SQL it takes 3.6% more of each day. If that does not fit, its budget is spread likewise.

Its noise is the job's own, scaled to the worst case. We first meant to copy the job's variances. But a job with `noise = 'typical'` pays for a busy day with quiet ones, which one day lacks, so phones would have held most answers back.

The job's entry determines its lead-in, byte for byte. So it is logged second, a repeated request completes it, and a front refuses any other entry that claims to be one. A job whose lead-in would find no room is compiled again, with its whole budget.

## Who answered
The standing [rolls](rolls.md) begin at midnight, and an hourly one would then run for good. So a lead-in gets a roll for its own hours, at one day's cost, which that day's later lead-ins share. A roll that came late in an hour shows nothing of it, so a short first hour is measured only where an hourly roll was running already.

## One job
The list of jobs, `tally job show` and the console add a lead-in's state, releases and spending to its job's. The public record shows both entries.
Exports and sums that name no length leave its hours out, unless the job is hourly. We considered taking them in. But a program that expects a row for each day would get 22 more, and a month's sum would say "at least" wherever an hour withheld a cohort.
