# CA10: a sum for four days gave two days' total, with no mark

**Found by.** An independent test of `7b0cf15e`, on a cluster.

**How it showed.** A daily job was amended to other lengths after two days. The sum for four read 6,649 for 12,000, with "No caveats".

**Cause.** A sum's gaps were only the releases in some job's schedule.

**Fix.** Hours between `--from` and `--to` that are before the first such release or after the last are missed hours. Weeks and months keep to the hours of their job, and say when they are not whole.

**Cost.** A sum over dates beyond its job says "at least".

**Test.** In `results`, `periods::a_sum_lacks_the_days_that_it_was_asked_for_…`.
