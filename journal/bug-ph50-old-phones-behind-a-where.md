# PH50: a count behind a `WHERE` lacks the few old phones, unmarked

**Found** by an independent test of `dcfb6eb1`. Of 151,550 phones, 1,150 skipped the job, all in PT. `WHERE region = 'PT' GROUP BY platform` read 746 (742 to 1,289) for a true 4,650, with no mark or caveat.

**Cause.** [The fix of AN22](bug-an22-old-phones-in-one-cohort.md) guesses how many silent phones have rows from the job's share of the whole fleet, which a filter makes tiny. It uses a region's own share only if the job groups by region.

**Fix.** None yet. `silent.rs` would have to learn which regions a job's filter admits. That would still leave filters on other columns of the phone, which `coverage` does not measure.

**Cost,** while it is open: such an upper end can be far too low, though under 1% of the fleet is missing. Group by the region instead.

**Test.** `known_issue_ph50_…`, on a seeded fleet. It first shows that the interval holds if all phones answer.
