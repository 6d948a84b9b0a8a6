# Jobs that were compiled wrongly

`0a02a54c` [misread some SQL](bugs/cn6-sql-that-meant-something-else.md), and [dropped `COALESCE`](bugs/cn2-coalesce-on-aggregates-was-dropped.md). Such jobs are in logs for good, and may renew themselves. The log has their questions, and not their SQL.

| Option | Why not |
|---|---|
| Mend them when they are read | Phones counted by the wrong test, and a dropped `COALESCE` left no trace |
| Mark exactly the wrong ones | `LIKE '%\_%'` became a list of all names, and so does a right `LIKE '%_%'` |
| Put a revision in every new job, and mark every job without one | Plain counts would be marked for ever, and every job's id would change |

**Chosen:** only a job whose form shows that it went through the faulty parts names its compiler's revision. That form is a tabulated expression, or a term that the SQL can make NULL. Such a job with no revision has the caveat `may_be_miscompiled`, which lists what to look for in its SQL.

The mark is false for a right job of that form, such as one by `DIV(score, 2)`, until it is replaced.

**AN32.** That rule missed a test that came out as a constant, a plain test of one built-in column, and `1_000`, which was read as 1 with an alias. Each leaves a trace too: a constant test or the range of a column that no counter reads, a test with two ends, and a name such as `_000`.
They are marked now, and so is a right job of such a form, as with `hours_ago BETWEEN 1 AND 3`.

We then said that no rule could find the rest, since `COALESCE(SUM(confidence), -1)` and `link_domain = '\x65xample.com'` became the very jobs that `SUM(confidence)` and `'x65xample.com'` rightly do. That shows only that no rule is exact. Both have a form: a sum of values that can be NULL, and a name with the remains of an escape. They are marked too, and so is every right `SUM` of a declared column that `0a02a54c` compiled.

The last was a dropped `COALESCE` or `IS NULL` on the sum of a test, such as `SUM(confidence > 700)`. It reads 0, and not the constant, in a cohort where no row has the column. That is the very job of a `COUNTIF`, and we said that the only rule would mark nearly every logged job.
But the test must be one that can be NULL, and the schema says which columns are optional. So a reader that has the schema marks those jobs alone. The cost is a false mark on each right `COUNTIF` of an optional column, such as a domain, that names no revision. That includes a newer job whose column has become optional since.

Creating a logged job again still finds it, since the revision is left out of that comparison. `lib/query/tests/revision.rs` checks both on 21 jobs that `0a02a54c` compiled.
