# CA13: arithmetic beside a percentile ignored its withheld classes

**Found by.** An independent test of `7b0cf15e`, on a cluster.

**How it showed.** A difference of two counts read 15,346 (5,287 to 29,350) for −21,000.

**Cause.** A rate allowed for the withheld classes, and a count said "at least". Arithmetic took the intervals of the counts as they were.

**Fix.** It takes each count with the most that those classes can hold.

**Cost.** Such intervals are wide in small cohorts.

**Test.** In `results`, `meaning::arithmetic_beside_a_percentile_allows_for_its_withheld_classes`. Its first form passed without the fix, since a difference of wide counts is noisy anyway.
