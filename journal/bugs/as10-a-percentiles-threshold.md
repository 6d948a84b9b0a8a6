# AS10: a percentile's cohort was withheld at twice the size that the plan asked for

**Found by.** An independent test of `7b0cf15e`, in trials and on a cluster.

**How it showed.** The plan asked for 1,609 uploads, and a cohort of 3,218 was withheld ten times of ten, "for having under about 1,345".

**Cause.** Each class of values is a cohort of its own. Plans and results gave its threshold as that of the row.

**Fix.** The plan asks for enough uploads that some class appears however they are spread. Results, trials and the console say that the threshold is for each class.

**Cost.** The size is too cautious for a cohort whose values are all alike.

**Test.** In `query`, `a_cohort_of_the_size_that_a_plan_asks_for_appears_…`.
