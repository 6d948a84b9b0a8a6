# H14b: a rate chose the cohorts for which a count was kept

**How it showed.** In a job that grouped by `sender`, adding `n / COUNT(*)` beside `COUNTIF(action = 'reported') AS n` lowered `n`. For a phone with two rows in one cohort and its only report in another, it went from 1 to 0.

**Cause.** A phone keeps the cohorts with most rows that add to any counter. The rate's denominator is a counter that nobody selected, and every row adds to it.

**Fix.** One choice of cohorts cannot serve both: choosing by `n` would bias the rate upwards. So the compiler refuses the job, and its hint is to put the count in a job of its own, or to raise `max_groups_contributed` to
a number that it gives. It refuses only if the job's columns of events make more cohorts than a phone may keep, and some part of a rate, an average or a percentile counts rows that no selected count does. Phones compute what they did before.

**Tests.** `a_measure_that_would_change_which_cohorts_a_count_is_kept_for_is_refused` has the case that first showed it. `no_measure_changes_a_count_of_a_random_job_unless_the_job_is_refused` counts random jobs
with and without their measures, through the phones' own code. Both fail with the refusal turned off.

**Cost.** Those jobs must be split, or take the noise of more cohorts. No example job is among them.

**What the bounds still cut.** Two counts that are both selected share one choice of cohorts, and so do the rows of a phone whose own columns change between two uploads, as on the day when it gets a new model.
Those jobs are not refused. The table and the console now say, under each result, by which rule a phone chooses.

## The attempt to break it

An independent review ran `tally job try` on two selected counts by `sender`. The bounds cut 18.6%, and the plan had forecast 19% and said how to cut less. That is the truth which the table and the console state beside the result, so it is not a wrong answer.
By reading, the same holds for a phone that changes model between two uploads. The test that now expects a refusal has the first case in it, and demands equal counts of each job that is not refused, so it is as strict as the one that it replaced.
