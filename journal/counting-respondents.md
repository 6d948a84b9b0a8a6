# Counting respondents

[The share that answered](the-share-that-answered.md) has replaced this page's rule, whose code is in `259f7c71`.

## The problem
[A row is whole only if it allows for the phones that did not answer](phones-that-do-not-answer.md). `coverage` was the only count of them, and it was not made for that. It is daily, it counts newer apps with older ones, and wiped phones return to its next term though not to a long job.
The front guessed across each gap, and [five bugs](bugs/an70-an75-what-the-census-cannot-tell.md) followed. `coverage` has all sixteen counters.

## Options
Only the last was built. The others' figures are reckoned.

| Option | Verdict |
|---|---|
| Count older apps in place of other ones | It answers for one schema, and only from the next term. A reader could no longer see that a front hides a newer schema |
| Group `coverage` by schema too | A third cohort adds 22% to all its noise, and splits each region into parts that are withheld |
| Have a short release wait for its day's census | Every hourly release would be marked for up to a day, and then change |
| A twin of each job, which counts who answers it | Exact, but 23 examples would take 7% of a phone's limit, and have 1.5% to spare |
| **A job that groups check-ins by schema, for each length of release** | Chosen. The examples need four. Phones of `0a02a54c` answer it as they are |

## The rule
For each day that a release touches:

1. If `coverage` measured those very hours, and shows one schema that is new enough, that is all, as before. That keeps the noise of a second job out of most daily releases.
2. Otherwise the silent phones are the log's check-ins, less the respondents with the job's schema or a newer one. If that release is not at hand, every row lacks phones, and has `coverage_pending`.
3. Hours with under twice the threshold in check-ins go by the last census's shares.
4. A job that renews begins at midnight, so an hourly job's first releases can come before any count. Every row then lacks phones.
5. After a job's 28th day, only a count that began no later shows that no wiped phone skips it. Without one, the older bound from the 28th day's census applies.

The job has 4,096 cohorts around the size of the schema, so it is counted in a table, and outlives many schemas. A job for a schema beyond those gets another.

**Jobs on check-ins** now name their schema. For one that was logged without, the least schema of any job logged since is enough, since schemas only grow. If there is none, only a fleet with one schema is whole.
Phones of 0.1 answer such jobs, but skip the counts of respondents. So a job with no `WHERE` goes by its own `uploads` where those say more.

An independent test of the first version found two faults. A new hourly job went by the day before until midnight (AN80), which is now the fourth step. And the demo's phones, which have no schema, were in no cohort, so its short releases said that 0% could answer (AN82). The tests are `respondents::an80_…` and `an82_…`.
It also found that jobs of 30 to 49 days each logged a count of their own (AN85), so those now last a multiple of 28 days. And a share that withheld cohorts had lowered read 0% with no margin (AN83), so its interval now reaches 100%.

## New installations
An installation sends an empty upload on its first day, and its events on the next, so it makes no count short. A wiped phone sends empty uploads for 28 days, and its events are lost. Take two fleets that are the same until today:

| Fleet | Today | The true count of today's release |
|---|---|---|
| A | 2,000 more phones are installed | Whole |
| B | 2,000 more phones check in with wiped meters, each with ten warnings | Short by 20,000 |

An earlier installation may have spent any job's budget for today in both, so P2 has both send nothing to any job, whatever it asks. The log and all releases are then the same, and a mark is false for A or needed for B. `known_issue_an70b_…` compares the releases.

| Way out | Why not |
|---|---|
| A counter of second days | It needs a new SDK, and comes a day late, so each release would be marked and then change. Installations that never return stay unexplained |
| Send no first upload | Phones in the field do, and apps are told that it is `saved` |

Neither would help a large fleet. Twenty-five restores a day leave 700 wiped phones, and then the mark is true.

## What it costs
- Each such job takes 0.3% of what a phone allows. One for hourly jobs logs 24 releases a day, and a reader fetches one for each period that a release spans.
- A short release has the noise of its own count, about 150 phones, where it had its share of a day's.
- A count on `check_ins` says "at least" in rows with under ten times the silent phones. It does lack those check-ins.

## What is left
A cohort needs about 1,200 check-ins to be released, so privacy hides which schema fewer have.

- **AN75b.** Withheld apps pass for silent, even if their schema is newer. A mark is false then, and is needed if the same number have an older one.
- **AN84.** Phones of 0.1 pass for wiped ones, in a job on check-ins whose own `uploads` cannot show that they answered. This mark came with the rule. We kept it, since without it such counts were short with no mark. One more job, which 0.1 can answer, would tell them apart. It has not been tried.
- **AN72b.** In hours with under 2,500 check-ins all could be withheld. Those hours go by the last census, since the other choice is to mark every quiet hour of a healthy fleet. So do the short releases of a job that was logged earlier and not created again. If no `coverage` runs, nothing sees their old apps (AN81).

## Results
`unmarked_intervals_and_lower_bounds_hold_on_any_fleet` now goes through this rule, with newer apps in its fleets. Of its 28 kinds of claim, the worst holds 96.3% of the time, 5.7 standard errors over the bar.

## Which jobs measure, and what they assume

- A front logs the measuring jobs with the first job that needs them, and jobs share them.
- At most ten `respondents` jobs measure phone-days, and a job that finds no room for one has rates only for whole days, and must allow in each region for all of the fleet's absent. One that no job needs is retired when another is logged.
- During a rollout a rate's lower end divides by the old apps' phone-days too, since an app answers for up to two days before it reports its new schema. Among a few thousand absent phones, each check-in is taken to cover at most half more or less time than the others'.
- A phone-day is a day on which the app had Tally open, or on which the phone was on and was not restarted before the app's next launch. An upload reports at most eight, and later ones the rest.
