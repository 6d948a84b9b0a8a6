# AS12: exports dropped the star of an incomplete day

**Found by.** An independent test of `7b0cf15e`, on a cluster.

**How it showed.** The table starred a first instalment's rate. Its export had no caveat, and the headline "No caveats". Nor did metrics or the console mark it.

**Cause.** Only the command line turned a row's `lacks` into a mark.

**Fix.** `Lack::star` says which lacks star a row, and names them. Exports and metrics have that name among the row's caveats, the headline has `lacks:instalments`, and the console marks such a rate "incomplete".

**First attempt.** A new column `lacks` worked, but would have broken a warehouse that loads exports into a fixed table.

**Cost.** One more series for each starred cohort.

**Test.** In `results`, `sums::tests::days::every_format_tells_a_day_that_lacks_instalments_from_a_final_one`.
