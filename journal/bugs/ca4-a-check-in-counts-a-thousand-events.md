# CA4: a sum of `scans_seen` stopped at 1,000 an upload, and no result said so

**Found by.** An independent test of `7b0cf15e`, with the Python SDK.

**How it showed.** Phones with 1,600 waiting scans gave 4.05 million for 6.40 million, with no `limits`.

**Cause.** The column ends at 1,000, and `limits` left built-in columns out.

**Fix.** A job that sums or averages it lists that end, as it does for any other column. The caps of logged jobs are 1,000 too, so a larger number from the phone would have changed nothing.

**Cost.** None.

**Test.** In `results`, `meaning::a_sum_of_a_check_ins_events_names_the_most_that_one_counts`.

**What is left.** The sum is still of 1,000 at most. `COUNT(*)` of the table has them all.
