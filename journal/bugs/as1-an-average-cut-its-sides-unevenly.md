# AS1: an average cut its two sides by different amounts

**Found by.** An independent test of `7b0cf15e`, on a cluster and in trials.

**How it showed.** `AVG(latency_ms)` read 629 (558 to 711) when every value was 1,500, with no options. The average of a signed column read −746 for 11.7.

**Cause.** There were two. A sum got a unit only if its cap passed 65,535, so one that needed more noise than aggregators can draw had its cap lowered to 1.4 rows, beside a count of 24 rows.
And any job with one cap for each count (over seven counts, or a percentile by rows) cut each count by itself, with nothing to measure it. With six other counts, an average of 3,100 read 129.

**Fix.** A cap is never lowered: the counter gets a unit. A job with no room for pairs, whose numbers weigh one count against another, gives all its caps the same number of rows, and has the counter `cut`.
The estimator widens its rates and percentiles by what that shows. See [the decision](../only-wide-caps.md).
Logged jobs of the old form have the caveat `uneven_bounds` and a star in every row. They renew as they are, and amending one with the same SQL gives it the new form.

**Cost.** Such jobs have four times the noise, or twice with a percentile, and their counts are no longer lower bounds. They have at most 15 counts. SDKs before `7b0cf15e` skip a job with a unit, as `AVG` of 0 to 5,000 now has.

**Tests.** In `results`, `meaning::an_average_of_equal_values_…`, `a_job_with_no_room_…` and `a_logged_job_that_cuts_each_side_…`.

**What is left.** A phone that is over even a wide cap is still cut in each count by itself. That is measured, and widens the interval, unless such phones are too few to show (KD14).
