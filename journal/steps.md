# Distinct phones, days and steps

**The problem.** Nothing could be asked about a phone across days or tables. `COUNT(DISTINCT phone)` was refused with a hint to use `uploads`, and a weekly job then gave 32.7 million "weekly actives" in a region of 9.3 million phones.
"Do people turn warnings off after they overrule one?" needed a join.

| Option | Verdict |
|---|---|
| A sketch of phones' ids in the enclave | It needs an id that links a phone's uploads, and new enclave code. Not built |
| Keep a week of rows, and run SQL over them on the phone | The store holds 1,000 rows of a table, and a join has no fixed time. Not built |
| One answer at the end of the week | A phone that misses that day is lost, and all of a job's uploads fall on one day. Not built |
| **A counter on the phone for each job, which rows advance** | Each row is read once, as by any job. The enclave and the meter do not change. Chosen |

One form serves all three questions: distinct phones are one step, and days are one step repeated. The compiler gives the rest of the SQL a table with the phone's columns and `step`, so arithmetic, `HAVING` and `ROLLUP` needed no change.

## What the phone keeps
We planned six bytes for each of 512 jobs: the release, and the step with and without the pending upload. It keeps up to 21, for 256.

- **The job needs a name**, since offers reorder jobs and may drop one for a day. Eight bytes of its id do.
- **The day of the last step is kept too.** We had assumed that a whole day always comes in one upload. A phone that has been away for a week sends yesterday without its last hours, and would have counted that day twice.
- **A late action brings a row back.** Unchecked, a block after a report would count the report again in the next week, and one warning could be both steps of `STEPS(warnings, warnings(was_reported))`.
- **A section that the meter holds back takes no step**, so a later row can. An upload that may have counted keeps its steps, so nobody counts twice.

**Each step searches its own table**, from the place of the row that took the one before. The first version made one pass over all tables for each job. A job's fixed time pays for one table, and a schema can have any number.

## How near it is
The real phone is tested against one rule, over 40 random lives with refusals, lost receipts and missed days: a week has exactly the days that its saved uploads carried.
These are that rule's errors against the true distinct phones of seven calendar days, simulated with no noise. Each phone has a lasting chance of events. The first row has 100,000 phones and the second 600,000, so chance moves them by about 0.1 and 0.2 points.

| Phones with events on a day | Every upload counts | 10% of days missed, 1% refused | 30% missed | 10%, and 0.1% reinstall daily | 10%, and 0.3% |
|---|---|---|---|---|---|
| 50% | 0 | −0.11% | −0.40% | +0.20% | +0.75% |
| 2% | 0 | +0.03% | −0.39% | −0.07% | −0.34% |

A missed day moves events into the next week, and as many come in from the last. So reinstalls matter more: at 0.4% a day they would pass 1%.
Noise adds ±252 to a region at epsilon 1. In a trial of 40 million phones the largest read 8,192,672, where the truth was 8,192,703.

**The noise is seven times what one step a week needs.** A host can refuse each upload falsely, or the app can be installed each day, and the phone then takes its step on all seven. Less noise would need the meter, and new installations would have to skip the job.

## Left out
- **Grouping by an event's column** needs a counter for each value. **`GROUP BY step`** would name several cohorts in an upload, at more noise than a count for each step.
- **A phone in two cohorts.** It counts once in a release, in the cohort of its first step. It used to be that of each upload: see [AS4](bugs/as4-steps-in-the-wrong-cohort.md).
- **An exact count of late actions.** A step can only be taken, so it cannot take back a `none` any more than [a counter can](bugs/kd3-late-actions.md). And the place of a row that comes back, among those of its own day, is gone. So such jobs keep the caveat `late_actions`.
