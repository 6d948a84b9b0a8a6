# Rolls, and the schema that a job needs

## The problem
[`coverage`](measuring-coverage.md) is daily and [the respondents](counting-respondents.md) have no hours. So a release of six hours had no phone-days, and its rate was per check-in, of the whole fleet, under the same name as the daily rate per phone-day of a region.
Nothing counted the phones that name domains. And a job demanded the whole schema of its day, so 5% of apps that lacked a column which it never read put "at least" on every count.

## The schema that a job needs
The front notes the first schema that has all present values of the table and columns which the job reads.

| Where the history comes from | Verdict |
|---|---|
| `tally schema apply` adds an outline to the configuration | A new format, and no history of what was applied before the upgrade |
| Every reading of the configuration carries it | Fronts and nodes read that whenever the log grows |
| **The ledger keeps the texts as it replays its log, and a front asks once for each schema** | Chosen. Nothing new is stored |

We first meant to note zero for the deployment's first schema. But an app can ship with less than that, and a deployment from 0.1 logged only its last. So the note is a real size, which phones' own sizes are measured against.

## Options for the phone-days
Only the last was built. The others' figures are reckoned.

| Option | Verdict |
|---|---|
| A twin of each job | Only a new SDK could tie the two. 200 twins by region would take 190% of the aggregators' allowed work |
| Hours by region in the count by schema | Each region splits into parts that are withheld |
| A roll for every class of job, in place of the count by schema | Jobs on check-ins need no hours, and one count by schema serves every schema with less noise. Phones of 0.1 would need a class of their own |
| **A roll only for jobs on events whose phone-days `coverage` does not give** | Chosen. Those have short releases, read domains, need a later schema than the first, or last over 28 days |

A roll counts check-ins and their hours, from the phones that answer its jobs. Jobs share one if they agree in their period, the schema that they need, whether they read domains, and their start if they are long. One by region serves those that are not.
A job does not name its roll, so a logged job can gain one.

## What it costs
- Each takes 0.26% of what a phone allows. The 23 examples have two, and one count by schema fewer. They fit through two renewals of all that measures them.
- We first gave a roll the budget of a count by schema, and the examples' plan passed at 99.6%. But a job that starts at midnight has 28 days to spend its budget in, and not 29, and then they took 100.08%. So they would have been refused at some hours of the day.
- A deployment that already runs the examples has room for one roll, and needs two. So a roll takes a quarter of its budget unless there is room for two.
- A roll by region has 2.4 times the noise of a count by schema on its check-ins (reckoned), so a period needs that many more to be measured.
- A roll for domains has an opaque dimension, since that is what phones skip. So it has no regions, and the aggregators sort it.
- Ten run at most. A job that finds no room is counted by schema, and has no phone-days but those of `coverage`. Rolls that no job needs are retired when another is logged.
- A front that starts logs one for each running job that never had one, from the next midnight. It does not retire the counts by schema that those jobs had. A rule for that would have to tell them from the ones that people chart, and saves under 0.4% each.

## A position for unlisted values
We planned one more position in each dimension, `(other)`, for rows that have none, and `(earlier)` for days over a week old. Neither was built, for these reasons.

- In a healthy fleet the cohort is empty, and so withheld. Every sum over `platform` that is whole today would then say "at least".
- A column of integers in an export would hold a name.
- A dimension of two values grows by half, and so do its tables.
- Released phones would still drop those rows, so `unlisted` would stay until another roll showed that they had gone.

`(other)` [was built later](a-cohort-for-other-values.md).
