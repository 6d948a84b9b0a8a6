# PH6b: an update of both the SDK and the schema put the old rows in a denominator

**Found** by reading, in an independent test of `ae1dd5fa`. We then showed it in `phone`: two rows from before the update, and one after, gave a job on the new column three rows, of which only one could have a value.

**Cause.** Formats 1 and 2 note no schema, so [the fix of PH6](ph6-old-rows-in-a-denominator.md) took their rows to be of the schema that first opened them.

**Fix.** The rows are the evidence. If all the rows of a table lack a required column, the earlier app's schema was smaller. A job that reads a required column then gets no such row that lacks it, and `schema_size` is one below the present schema's until every job has had that app's last day.

| Option, reckoned | Why not |
|---|---|
| Give the old rows to no job | Every update of the SDK would lose a day's events, though most bring no new schema |
| Judge each row alone | `0a02a54c` kept a refused row without its wrong columns, and that row must still count |
| Make an outline of the inferred schema | Outlines are read outside the fixed time, and this one would follow from the rows (P7) |
| Ask the history which jobs the old app skipped | It knows no job that began since, and gives the same reason for a job that only the old SDK could not read |

**Test.** `ph6b_` in `phone`, which failed before the fix.

**Cost.** A phone all of whose rows were refused for one column passes for an older app for a day or two.

## What is left (PH6c)
A new optional column, or a new value, leaves no trace. Take two phones that each hold one row without the optional column `sender`. One's app had that column and left it out, and the other's lacked it. If the job on `sender` began after their last uploads,
their folders are the same, byte for byte. The first row must count, and the second must not. This concerns only the one upload after an update from `0a02a54c` or 0.1. `known_issue_ph6c_` shows it.
