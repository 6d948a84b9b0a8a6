# Tests are not numbers, and text is not a column

## The problem
Phones and fronts hold a test as 1 or 0, and the compiler let SQL do the same. A trial of nine rows, written as people write Python or PostgreSQL, gave these with no warning. The trial's true column was wrong too, since it runs the compiled job.

| SQL | Got | Meant |
|---|---|---|
| `WHERE 3 < tries < 7` | 9 | 2 |
| `COUNTIF(tries = 0 OR 1)` | 9 | 2 |
| `WHERE "screen" <> 'chat'` | 9 | 7 |
| `ORDER BY "taps" DESC LIMIT 1` | The first row | The largest |

The random comparison with SQLite could not find them. Its grammar keeps tests and numbers apart, and SQLite reads a chain as we did.

## Options
| Option | Verdict |
|---|---|
| Read a chain as mathematics does | BigQuery refuses it, so a job would mean something here alone. It leaves `OR 1` |
| Refuse a test that always holds | It finds all four rows above, but not `0 < tries < 1`, nor `HAVING`, whose values nobody knows in advance |
| Give types to each of the three compilers: for rows, for tables of functions, and for totals | The same rule three times, and a failed attempt in one is retried in another |
| **One pass over the syntax, before any of them** | Chosen. It has three types: a test, a value, and a column of 0 and 1, which is both |

A chain is refused whatever its types, since `0 < tries = was_blocked` is well typed. `COUNT(test)` is refused too: it counts the rows in which the test fails.

To refuse every string in double quotes would break BigQuery's own spelling, and `action = "reported"` beside `AS reported` is common. So such text is refused if it names a column or an alias and is no column's value,
or if it makes a constant of a test, a count, a group or an order. The second rule also catches a misspelt column, and `'screen' <> 'chat'`.

## Jobs that are logged
They keep their questions, and so their meaning. Those with the form that a misreading leaves get `may_be_miscompiled`, [as before](jobs-that-were-compiled-wrongly.md). The mark is false for `WHERE TRUE`, and for a `BETWEEN` of a summed column's whole range.
It misses a constant test at the start of an `AND`, which left no trace.

The guide allowed `SUM(score > 7)`, which was right. It is refused now, but creating a logged job again must find it, or a script that applies every file would fail. So the front also compiles by the earlier rules, and only to compare.
`lib/query/tests/revision.rs` checks both on 16 jobs that `259f7c71` logged.

## Integers beyond their range
A function of a column is a table of its declared values, so `DIV(ms, 100) > 10` became `ms BETWEEN 1100 AND 5000`, and a scan of 7,300 ms failed it. The table's outer steps are now open.

Our first version did that everywhere, and two tests of a widened schema failed: `GROUP BY DIV(app_version, 40)` put version 90 in the bucket of 40 to 79. A row with a wrong label is worse than one in no cohort.
So a key's step is open only if the function keeps its result at 40 points beyond the range, as `RANGE_BUCKET` does.
