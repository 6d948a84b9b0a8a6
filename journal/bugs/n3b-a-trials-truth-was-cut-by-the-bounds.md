# N3b: a trial's true average was cut by the job's bounds

**How it showed.** For `AVG(warnings_seen, contribution_bounds_per_row => (0, 5))` over rows whose average is 17.75, `tally job try` printed 2.75 as both the released and the true number. A quotient's truth was cut to its bounds too; such a quotient is now refused ([H2b](h2b-a-quotient-of-check-ins-was-cut.md)).
`tally job plan` named no cut for the average. So both said that a badly biased number was right. Found by an independent tester of the clients.

**Cause.** The truth was counted with the same question and wider caps. But an average's bounds are in the question, and the estimate of a ratio keeps within them as well. The wider caps also cut a row's value at 65,535. The plan took the bounded values for the whole.

**Fix.** `query::without_bounds` gives what a row would add with no bounds, and both use it. A true ratio is a plain division. The plan counts a value below an average's bounds as cut by its distance from them.
The table of `tally release get` had the same gap: it named the column's range, and not the narrower one to which an average or a percentile is cut. It now names both, and the console already named the narrower.

**Tests.** `a_true_average_or_sum_is_not_cut_by_the_jobs_bounds` and `a_plan_says_that_the_bounds_on_each_row_cut_an_average` failed without the fix. `a_release_names_the_values_that_an_average_is_cut_to` checks the table's words.

**Cost.** None. A trial's shares are still those of one count, which it names, and of `uploads` if the job selects none. What the bounds do to an average shows in its true column.

## The attempt to break it

An independent tester had `tally job try` run 27 jobs: averages with bounds below, inside and above the values, negative and missing values, sums, quotients and a median. Every true number equalled the tester's own.
