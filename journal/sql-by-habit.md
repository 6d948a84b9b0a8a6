# SQL that analysts type by habit

Of 82 jobs written as an analyst would, 41 were refused, and only about 8 of those were wrong on purpose. One was silently wrong: with lone carriage returns, a comment swallowed the `WHERE`.

**Arithmetic.** Phones have none. Adding it to their expressions would have been the most general way, and every phone in the field would have skipped such jobs. A column has few values, so the compiler
works out the result for each and writes a `CASE`. That limits it to one column and 128 steps. The last step is not open-ended, since a value that the schema gains later would fall into the wrong bucket in silence.

**`IS NULL`** needs no new expression either. `BETWEEN` with no ends is true or NULL, and a `CASE` makes that true or false. Where NULL is as good as false the `CASE` is left out, so the compiler still sees
that `WHERE confidence IS NOT NULL` lets a job group by `confidence`.

**An alias without `AS`** looks like a missing comma. `SELECT model_version region ... GROUP BY model_version, region` would have released models under the heading `region`. So such an alias may not be a column's name.

**`ORDER BY`** sorts released numbers, from the job's notes.

**Not built:** `HAVING`, `LIMIT`, arithmetic on aggregates other than a quotient, and sums of negative values. They are still refused by name.
