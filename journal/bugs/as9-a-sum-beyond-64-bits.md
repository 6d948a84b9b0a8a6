# AS9: a sum stopped at 2^63, with no mark

**Found by.** An independent test of `7b0cf15e`, in a trial.

**How it showed.** 40 million rows of 256 GB read 2^63 − 1 at both ends of the interval.

**Cause.** An estimate is a 64-bit integer, and the conversion saturates. Sums of releases read their totals back from it, so their averages were wrong too.

**Fix.** A saturated count and its rates say "at least", and arithmetic on it is NULL. The row keeps its totals for sums. Floating point would have changed the type of every count in JSON and Parquet.

**Cost.** None in other rows.

**Test.** In `results`, `meaning::a_sum_beyond_64_bits_is_right_or_says_at_least`.
