# Jobs that were compiled wrongly

`0a02a54c` [misread some SQL](bug-cn6-sql-that-meant-something-else.md), and [dropped `COALESCE`](bug-cn2-coalesce-on-aggregates-was-dropped.md). Such jobs are in logs for good, and may renew themselves. The log has their questions, and not their SQL.

| Option | Why not |
|---|---|
| Mend them when they are read | Phones counted by the wrong test, and a dropped `COALESCE` left no trace |
| Mark exactly the wrong ones | `LIKE '%\_%'` became a list of all names, and so does a right `LIKE '%_%'` |
| Put a revision in every new job, and mark every job without one | Plain counts would be marked for ever, and every job's id would change |

**Chosen:** only a job whose form shows that it went through the faulty parts names its compiler's revision. That form is a tabulated expression, or a term that the SQL can make NULL. Such a job with no revision has the caveat `may_be_miscompiled`, which lists what to look for in its SQL.

The mark is false for a right job of that form, such as one by `DIV(score, 2)`, until it is replaced. It misses a mistake that left nothing of that form: a lost backslash in a label, where the label shows it,
a test that came out as a constant, and a plain test of one built-in column.

Creating a logged job again still finds it, since the revision is left out of that comparison. `lib/query/tests/revision.rs` checks both on eleven jobs that `0a02a54c` compiled.
