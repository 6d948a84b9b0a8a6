# WB3: a partial week or month named days that were not in its sum

**Found by.** An independent test of `7b0cf15e`, in the console.

**How it showed.** A sum of ten days read "1 Jan to 25 Jan".

**Cause.** It gave the sum's `slots`, which also span the releases that are still open.

**Fix.** A period has `summed`, from the first hour in its sum to the last. The console and the command line show that. `slots` stays, since the share of missing hours is of those.

**Cost.** One more member in JSON.

**Test.** In `results`, `periods::a_period_that_is_not_whole_names_only_the_days_in_its_sum`.
