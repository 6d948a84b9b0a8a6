# AS11: the plan's width for the average of a large column was 200 times too large

**Found by.** An independent test of `7b0cf15e`, by comparing a plan with a trial.

**How it showed.** The plan expected ±1068%, and the trial of the same fleet had ±5.8%.

**Cause.** The plan's phones drew only a column's first thousand values, and the trial's a million. The same shortcut hid what caps cut from a sum.

**Fix.** Widths and cuts draw from the same million. Past the first thousand, one value stands for each run of 2%. The guesses that set caps are unchanged, since they decide the id of a job.

**Cost.** Up to 350 more values for each column of a plan.

**Test.** In `query`, `a_plan_draws_a_wide_columns_values_as_a_trial_does`.
