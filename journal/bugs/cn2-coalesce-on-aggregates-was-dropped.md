# CN2, AN10: `COALESCE` on aggregates was dropped

**Found by** two independent tests of `0a02a54c`.

**It showed** as `COUNT(*) - COALESCE(CASE WHEN screen = 'chat' THEN COUNTIF(tries > 4) END, 0)` being NULL where SQL gives 200,000, and as rows that a `HAVING` lost. The trial's true column agreed with the mistake.

**Cause.** `COALESCE(x, constant)` was compiled to `x`, so that a quotient which the noise hides would not read as 0. That also dropped it where the job's own SQL made the NULL.

**Fix.** `lib/query/src/coalesce.rs` works out from the term where the SQL makes it NULL: a missing `ELSE`, `NULLIF`, a subtotal's label, or a divisor that a label makes zero. The result is an `IF` of that test.
A number that the noise hides stays NULL. A counter cannot tell a `SUM` of no values from 0, so testing such a sum for NULL is refused.

A new operation, with two kinds of NULL when a release is read, would have been shorter. But `0a02a54c` takes notes with an unknown operation for empty ones, so its ledger would stop renewing such a job during an upgrade.

**Test.** `arithmetic_on_aggregates_is_sqlites_in_every_cohort_and_in_the_total`. Before the fix, 140 of 1,896 expressions differed from SQLite.

**Cost.** Such a term takes more of a job's 256 operations. `a / IFNULL(NULLIF(b, 0), 1)` is arithmetic on two counts, and not a rate, so its interval is wider.
