# AP72: a late action counts in `uploads` again

**Open.** An independent test of `ae1dd5fa` found it. Of 820 warned phones, 220 reported after their check-in. Over two days `uploads` read 1,096 ± 50, and `COUNT(*) / uploads` read 0.75 for a true 1.

**Cause.** What a late action adds is a cell like any other, and aggregators add 1 to `uploads` for each cell.

**Logged jobs have no fix.** The warning's cell has counted, and its release is final. The report can follow only in another cell, and each cell adds 1 to `uploads`, on which the threshold rests. So either the reports are short, or `uploads` is high.

**An attempt for new jobs.** In commit `ad6d7890`, `TRY=1` has the compiler put a counter of the uploads with a new row in place of `uploads`. 100 phones had one warning each, and 27 reported it after their check-in. Noise is the standard deviation at an epsilon of 1.

| The job | Divisor, truly 100 | Its noise | Reports, truly 27 | Noise on the count of warnings |
|---|---|---|---|---|
| With bounds, as it is | 127 | 59 | 27 | 178 |
| With bounds, and the counter | 100 | 68 | 27 | 206 |
| Without bounds, as it is | 127 | 62 | 27 | 492 narrow, 2,129 wide |
| Without bounds, and the counter | 100 | 402 narrow, 1,739 wide | 0 | 603 narrow, 2,608 wide |

A job without bounds, which is the usual kind, cuts no count at 1. So the counter must take only a phone's first row, and phones then send that job no late action at all. It also gets the caps and the noise of a count of rows.
With bounds the divisor is right, for 16% more noise on everything. But it is then marked as a lower bound, which `uploads` is not, and the SQL of a logged job would compile to another job. We kept neither.
A whole fix needs a kind of counter that is neither weighted nor paired, in the compiler, the notes and the front. We had no time for that.

**Test.** `known_issue_ap72_…`, which is expected to fail.

**Since then.** New jobs may not do arithmetic on `uploads` beside actions, and logged ones have the caveat `inflated_uploads`. `lib/query/tests/late.rs` checks the first, and `revision.rs` the second.
