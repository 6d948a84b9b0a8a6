# PH50: a count behind a `WHERE` lacks the few old phones, unmarked

**Found** by an independent test of `dcfb6eb1`. Of 151,550 phones, 1,150 skipped the job, all in PT. `WHERE region = 'PT' GROUP BY platform` read 746 (742 to 1,289) for a true 4,650, with no mark or caveat.

**Cause.** [The fix of AN22](an22-old-phones-in-one-cohort.md) guesses how many silent phones have rows from the job's share of the whole fleet, which a filter makes tiny. It uses a region's own share only if the job groups by region.

**Fix.** The guess is gone. [Any row may have all the silent phones](../phones-that-do-not-answer.md), so this one says "at least". That page has the cost.

**Test.** `a_filtered_count_holds_though_its_region_has_all_of_the_few_old_phones`. The drawn fleets have a job with a filter too.
