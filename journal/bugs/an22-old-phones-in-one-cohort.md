# AN22: a cohort that had all of the few old phones was short, unmarked

**Found** by an independent test of `0a02a54c`. Of 150,000 phones, 900 skipped the job, and all were among one region's 1,400. That region read 933 ± 136 for a true 2,800.

**Cause.** Every row was judged by the fleet's share of phones that can answer. A phone that cannot answer tells no job where it is, so no release shows which cohort lacks it.

| Option | Verdict |
|---|---|
| Mark each row that the phones which did not answer could be a third of | Not built. New installations alone are about 40,000 of 40 million, so every row of under 80,000 uploads would say "at least" for good |
| Raise each upper end as if each of those phones had rows | Not built. It adds 60,000 to every row of such a fleet |
| A second measuring job, by region, that every SDK answers | Not built. It would mend regions alone, and takes budget from every phone |
| Raise it for all those phones, at the row's own share of its region's check-ins | 68% held in drawn fleets, since a row is only a part of its region |
| The same, at that share or the whole job's share of the fleet's, whichever is greater, times three | Chosen at first. The three is that of [withheld instalments](an6-an13-an19-late-instalments.md). A region that `coverage` withholds has a share of 1 |

**The same mistake elsewhere.** Apps that `coverage` shows to have an older schema gave only the caveat `older_apps`, which healthy jobs have too. A few now raise the upper ends likewise. If they are surely over 1%, counts say "at least".

**That fix was a guess too.** It failed for old phones that are warned over three times as often as both the fleet and their region, and [behind a `WHERE`](ph50-old-phones-behind-a-where.md). [A rule with no such guess](../phones-that-do-not-answer.md) has replaced it, and that page has its cost.

**Tests.** `a_cohort_holds_though_its_few_old_phones_are_warned_far_more_often_than_the_fleet`, `a_cohort_that_has_all_of_the_few_silent_phones_…` and `a_row_allows_for_the_silent_phones_that_noise_hides`.
