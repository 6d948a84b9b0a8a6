# AN2, AN11: the caveat `unlisted` was missing where rows were lost, and given where none were

**Found** by an independent test of `0a02a54c`. After the schema grew, sums by a `CASE` with no `ELSE`, by a column that had become optional and by `DIV(app_version, 40)` read about 3,000 for 4,500, unmarked.
With no change at all, a job by `UPPER(platform)` or `score / 10` said "Replace the job", and `SUM(app_version - 30)` was called `bounded`.

**Cause.** The test listed the names in a key's `CASE`, whether or not a row could reach them. It ignored NULL and integers. A function's `CASE` has a branch for values that come later, which was counted always if it gave a name, and never if it gave a number.
The test for `bounded` counted that branch too.

**Fix.** The test follows the values that each column can have down the `CASE`, gathers the results that are reached, and asks the compiler's own question about NULL. The test for `bounded` passes over branches that come after all of a column's values.
The lost rows cannot be had from the release, so they are only marked.

**Tests.** The first three of `lib/query/tests/marks.rs`. **Cost:** none.
