# SQL that analysts type by habit

Of 82 jobs written as an analyst would, 41 were refused, and only about 8 of those were wrong on purpose. One was silently wrong: with lone carriage returns, a comment swallowed the `WHERE`.

**Arithmetic.** Phones have none. Adding it to their expressions would have been the most general way, and every phone in the field would have skipped such jobs. A column has few values, so the compiler
works out the result for each and writes a `CASE`. The same serves for text functions, `LIKE` and several columns, up to 256 results. The last step is not open-ended, since a value that the schema gains later would fall into the wrong bucket in silence.

**`IS NULL`** needs no new expression either. `BETWEEN` with no ends is true or NULL, and a `CASE` makes that true or false. Where NULL is as good as false the `CASE` is left out, so the compiler still sees
that `WHERE confidence IS NOT NULL` lets a job group by `confidence`.

**An alias without `AS`** looks like a missing comma. `SELECT model_version region ... GROUP BY model_version, region` would have released models under the heading `region`. So such an alias may not be a column's name.

## Arithmetic on aggregates, and the clauses

They are kept in the job's notes, which phones and aggregators never read, and one function applies them to labelled rows. They have fields of their own there. A new kind of measure would have been simpler, but
version 0.1 takes notes that it cannot parse for empty ones, and would have lost the job's owner and renewal with them.

- **Rows that `HAVING` or `LIMIT` removes stay in the report**, in a list of their own. Dropping them would have made a month's sum lack each cohort on the days when it was not among the first ten.
- **`100 * a / NULLIF(b, 0)` is a rate times 100**, though it parses as a product over a count. Taken literally, a job's bounds would cut its two sides unequally.
- **`IFNULL(rate, 0)`** is typed to avoid a division by zero. Here NULL means that noise hides the divisor, and 0 would be a wrong answer, so the number stays NULL.
- **A sum that may be negative** is its positive values less its negative ones. The other way is to add up how far each value is above the least, and take the least times the count off again. That subtracts two large noisy totals,
  so it is used only where a column has over 256 negative values, which phones cannot negate by a `CASE`. The two were not measured against each other.

## Intervals

Adding variances gives the narrowest interval, but only for independent errors. The estimates of a sampled job share a draw and a pooled ratio, and are lopsided, so that was not built. The interval is instead the range of the
expression over its operands' intervals. For a sum that adds the half-widths, which is enough whatever the correlation, and is 41% too wide for two equal, independent errors. An operand that comes twice is held at one
end, where the expression's derivative shows which.

Of 2,000 releases each, of 60,000 phones with one warning each, so many intervals held the truth (`intervals_of_arithmetic_hold_the_truth`). Only the noise varied, and no phone reached a cap.

| | By default | With bounds |
|---|---|---|
| `a / 24` | 1,933 | 1,907 |
| `a - b` | 1,998 | 1,988 |
| `a / (a + b)` | 1,992 | 1,986 |
| `ROUND(100 * a / COUNT(*), 2)` | 1,938 | 1,988 |
| `LN(a) - LN(b)` | 1,991 | 1,986 |
| `SUM(score - 8)` | 1,979 | 1,974 |

## What a second set of jobs found

109 more jobs were tried on 600 events, and their true numbers compared with DuckDB's. 80 agreed, 5 were in syntax that DuckDB did not take, 1 differed by showing a group that it did not select, and 23 were refused.
Five of those were groups that "can be NULL" and never are, such as `IFNULL(FLOOR(confidence / 100), -1)`: the check went by an expression's form. It now tries every value. One was an ordinary percentage
that passed the parser's limit of 12 levels, which is now 24.

**Still refused:** `OVER`, `DISTINCT`, `MIN`, `MAX`, `STDDEV`, regular expressions, patterns on domains, `<` on a column of names, a group that truly can be NULL, a selected function of a computed group, a fraction as a result of `IF`,
and sums of over 256 steps that are not a column times or plus a constant, such as `SUM(score + confidence)` and `SUM(-confidence)`.

## Plan and create

With no deployment, a plan had checks of its own. It refused a list of 15,000 names, which a front moves into a blob, and passed 17 groups, which a front refuses. It now runs the front's check, on an empty log.
