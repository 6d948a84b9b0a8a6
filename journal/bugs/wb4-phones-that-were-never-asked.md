# WB4: a retired job's sum said that phones answered which were never asked

**Found by.** An independent test of `7b0cf15e`, in the console.

**How it showed.** "100.0% of 72000 check-ins answered", where 42,000 were asked.

**Cause.** The share is of the hours that the job did not miss, and the headline set it beside the check-ins of all hours.

**Fix.** The headline counts the check-ins that were asked, in releases and in sums. The column `check_ins` still has all.

**Cost.** None.

**Test.** In `results`, `periods::a_headline_counts_only_the_check_ins_that_were_asked`.
