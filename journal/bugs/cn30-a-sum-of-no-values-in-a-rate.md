# CN30, CN31: two faults in the new refusals

**Found by** an independent test of [the fix to `COALESCE`](cn2-coalesce-on-aggregates-was-dropped.md).

**It showed** as 0 for `COALESCE(SUM(optional) / COUNT(*), -1)` where SQLite gives -1, and as a refusal of `CAST(100 AS NUMERIC) * COUNT(*)`.

**Cause.** A rate's sum did not pass the place where sums that may have no values were counted, and `COALESCE(x, 0)` was spared for any `x`. `NUMERIC` was allowed only around an aggregate.

**Fix.** A rate's numerator counts too. `COALESCE(x, 0)` is spared only if `x` merely scales its sums. A constant may be `NUMERIC`, unless it is then rounded or tested with no aggregate beside it.

**Test.** More cases in `lib/query/tests/refusals.rs`.

**Cost.** `IFNULL(COUNT(*) - SUM(optional), 0)` is refused.
