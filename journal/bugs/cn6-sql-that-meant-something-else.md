# CN6, AN8, AN9: SQL that was accepted, and meant something else

**Found by** two independent tests of `0a02a54c`, which compared trials with SQLite, DuckDB and BigQuery's definitions.

| It showed as | Cause | Fix |
|---|---|---|
| `tries NOT BETWEEN allowed AND 5` counted 600 rows of 1,400 | `BETWEEN` was NULL if any operand was. In SQL the other end can decide | It is two comparisons and an `AND` |
| `LIKE '%\_%'` matched every name | The tokenizer drops the backslash of an escape that it does not know | Such an escape is refused by name |
| `TRUNC(CAST(ms AS NUMERIC) / 1000, 2)` put 570 in the bucket 0.56 | `NUMERIC` was taken for `FLOAT64` | It is refused in arithmetic on columns. A cast of a whole column is exact, and one of an aggregate errs far less than its noise, so those stay |
| `ORDER BY cost DESC` put 4.5 above 12 | Fractions become names. Each branch of a `CASE` was checked to sort as numbers do, and their union was not | One check serves both |

**The same mistake elsewhere**, found by reading, and refused too:

- `COUNT(*) / 1_000` was `COUNT(*) / 1`, with the alias `_000`.
- Whole numbers above 2^53 were rounded within an expression, as in `MOD(score * 9007199254740993, 10)`.
- `MOD(score, 0.1)` was done in floating point.
- A failure in a row that lacks an optional column was taken for NULL, as in `IEEE_DIVIDE(900, IFNULL(confidence, 0))`.

**Tests.** `lib/query/tests/expressions.rs` draws 6,000 expressions with NULL in every position, and demands SQLite's value in every row or cohort. Before the fix, 51 of the 1,351 tests on rows that were accepted differed.
The older comparison with SQLite drew from sixteen fixed tests, none with a column as an end of a range. All six tests of `refusals.rs` failed before the fix.

**Cost.** Some SQL that happened to come out right is refused, such as `CAST(ms AS NUMERIC) / 1000 > 2`. Exact decimals and BigQuery's other escapes would be new features, and were not built.
[Jobs that were logged before](../jobs-that-were-compiled-wrongly.md) keep their meaning, and are marked.
