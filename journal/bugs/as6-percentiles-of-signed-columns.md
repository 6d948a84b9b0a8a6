# AS6, FD17: a percentile of a signed column was far off near zero

**Found by.** Two independent tests of `7b0cf15e`, in trials.

**How it showed.** Values from 10 to 30, in a column from −2,000 to 2,000, had a median of −12.5 (−98 to 73). A p90 of 180 read 1,087 (−3,532 to 1,600).

**Cause.** Buckets widened with their distance from the column's least value.

**Fix.** They widen from zero, both ways. Logged jobs keep their buckets, whose intervals hold.

**Cost.** Such a column has nearly twice the classes, so a cohort must be larger. One that is too wide for the question's size gets equal buckets, of which the plan warns.

**Test.** In `results`, `meaning::a_percentile_of_a_signed_column_is_within_a_tenth_on_either_side_of_zero`.
