# N3: the plan said that bounds cut nothing when they cut a third

Found by the independent review of `998b8ca`.

**How it showed.** For a count bounded at 1 beside `SUM(score)`, the plan said that 0% was uncounted, and a trial lost 33%.

**Cause.** A formula took the largest cap of all the counters, and read it as a number of rows. It also took a phone's own columns to be drawn afresh for each row, and passed over `check_ins`.

**Fix.** The formula is gone. The plan runs the phones' own counting over 10,000 made-up phones, and names the counter that loses most.

**Test.** `a_plan_says_what_the_bounds_cut_from_the_count_that_loses_most`.

**Cost.** A plan has one more field, `most_cut`, and takes a little longer. The share is now from a sample, with a fixed seed, so it is rough for a rare count.

## The attempt to break it

An independent review compared the plan with `tally job try` for two jobs that group by a column of events. The plan said 3% and 19%, and the trials lost 2.8% and 18.6%. The share is of the whole count, and one cohort lost 32%.
