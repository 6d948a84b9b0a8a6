# Integers beyond their range

## The problem
Each of 280 phones recorded scans of 40 ms and 7,300 ms, in a column that ends at 5,000. The release said −7 ± 34 slow scans. A row lost any value that its schema did not allow, so the worse a regression was, the better it looked.
We had called that [no bug](bugs/kd11-what-a-phone-cannot-keep.md), since NULL then counts as it does in SQL. But nobody who reads the release can know that it was NULL.

## The options
In the first round, only the last was built.

| Option | Verdict |
|---|---|
| Release how many rows lost a value | It costs every job a counter, logged jobs have none, and the count of slow scans stays wrong |
| Clamp when recording | `ms <= 5000` would pass, and `model_version` 17 would count in the cohort of 16. After the schema is widened, the true value is gone |
| Keep it, and change nothing else | One row could add more than the compiler allowed for, so an average's two sides would be cut unequally. One `i64::MAX` would fill a sum's cap |
| Keep it, and have the compiler clamp | Logged jobs cannot be compiled again |
| **Keep it, and have the phone rewrite each question for its own schema** | Chosen. Comparisons and dimensions see the value, and what is added up sees the nearest end. No stored format changes |

The rewriting is public work, and comes before the fixed time (P7). Within that time it adds at most three tests for each row and counter, and a counter is already charged as much as 64 bytes of question. Caps and the meter apply afterwards, as before.

The plan was for the columns of events alone. The phone's own columns follow the same rule, since `COUNTIF(memory >= 10)` was wrong in the same way, and one rule is simpler than two.

## What we nearly got wrong
A function such as `LEAST(ms, 100)` is logged as a table, in which a value that the schema gains later gives one more than the largest result. With the value kept, a time of −5 would have added 101, and a test that is summed would have added 2.
So the phone knows such a table by its shape, and opens its outer steps. A `CASE` that someone wrote in just that shape is read likewise.

## The second round: one rule
[A search for wrong numbers](looking-for-wrong-numbers.md) found four more cases. Each came from a different place deciding for itself: the phone for sums, the compiler for functions in tests, a third rule for functions in keys, and nobody for two columns or a flag.

| Rule | Verdict |
|---|---|
| Everything sees the nearer end, as in a histogram's overflow bucket | One line on the phone, and right for every logged function. But `ms <= 5000` would pass 7,300, and model 17 would count as 16 |
| Everything sees the value | Phones would need arithmetic, which those in the field lack. A sum must be bounded anyway |
| A function's key takes the value only where its label stays true, and otherwise `(other)` | No label would be untrue. But `WHERE DIV(ms, 1000) = 5` and the cohort 5 would differ, and which keys qualify was found by probing 40 values |
| **A comparison sees the value, and all else takes the nearer end of the job's range** | Chosen. A column that is grouped by itself has [`(other)`](a-cohort-for-other-values.md) |

Under that rule, a result can change beyond the range only at the numbers that the column is compared with. So the compiler notes those while it works a table out, and then works it out again with steps there.
That mends two columns, `ms <= 5 * 1000` and `IS DISTINCT FROM` alike. A table has at most 16 such steps at each end, since each is charged to every phone.

The range was the app's, and is now the job's, from its notes. An app whose schema ended at 5,000 had added 5,000 for 7,300 to a job whose result said 8,000.

### Logged jobs
`COUNTIF(DIV(ms, 100) > 10)` was logged as `ms BETWEEN 1100 AND 5000`, and we had given it up. But the notes give a column a range only if it is added up, ranked or put through a function. If nothing else in the job explains the range, the test is a function's, and the phone opens it.
Our first idea was to open every such test. That would have broken `AVG(ms) … WHERE ms BETWEEN 0 AND 5000`, which is how people leave outliers out.

## What is left
- A logged job that also adds the column up is the same for both texts, so no phone can tell. Nor can it tell a logged flag from `flagged = 1`. The result says so.
- A question compares only with constants, so no table can order two values that are both beyond their ranges. The result says so. A new kind of expression would, but phones in the field would skip the job.
- The SDKs of earlier releases still drop the value. Each result names every column of integers that it reads.

## Tests
`ranges` in `query` draws 1,500 jobs, of which 1,049 compile, and counts 300 rows for each, beside SQLite with the rule written in SQL. With the earlier compiler's rules 412 jobs had a wrong row, and now none has. It also counts 26 jobs that two earlier releases logged.
`clamping` in `phone` compiles SQL, and reads what the aggregator gets. It counts 280 slow scans. `an25_` in `commands` does the like on a cluster, and was a known issue.
