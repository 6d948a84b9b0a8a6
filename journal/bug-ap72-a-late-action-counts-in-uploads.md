# AP72: a late action counts in `uploads` again

**Open.** An independent test of `ae1dd5fa` found it. Of 820 warned phones, 220 reported after their check-in. Over two days `uploads` read 1,096 ± 50, and `COUNT(*) / uploads` read 0.75 for a true 1.

**Cause.** What a late action adds is a cell like any other, and aggregators add 1 to `uploads` for each cell.

**Fix.** None was tried. Aggregators cannot leave such a cell out, since the threshold rests on that column. The compiler could give such a job a counter of its own in place of `uploads`.

**Test.** `known_issue_ap72_…`, which is expected to fail.
