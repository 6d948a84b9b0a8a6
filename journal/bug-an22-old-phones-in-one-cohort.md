# AN22: a cohort that has all of the few old phones is short, unmarked

**Open.** **Found** by an independent test of `0a02a54c`. Of 150,000 phones, 900 skipped the job, and all were among one region's 1,400. That region read 933 ± 136 for a true 2,800.

**Cause.** Every row is judged by the fleet's share of phones that can answer. A phone that cannot answer tells no job where it is, so no release shows which cohort lacks it.

| Option, weighed on paper | Why not |
|---|---|
| Mark each row that the phones which surely did not answer could be a third of | New installations alone are about 40,000 of 40 million. Every row of under 80,000 uploads would say "at least" for good, and hide the true marks |
| Raise each upper end by those phones | The same rows would have useless intervals |
| A second measuring job, by region, that every SDK answers | It would mend regions, and no other grouping. It takes budget from every phone, and is the one to try |

**Test.** `known_issue_an22_…`, which is expected to fail.
