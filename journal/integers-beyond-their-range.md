# Integers beyond their range

## The problem
Each of 280 phones recorded scans of 40 ms and 7,300 ms, in a column that ends at 5,000. The release said −7 ± 34 slow scans. A row lost any value that its schema did not allow, so the worse a regression was, the better it looked.
We had called that [no bug](bug-kd11-what-a-phone-cannot-keep.md), since NULL then counts as it does in SQL. But nobody who reads the release can know that it was NULL.

## The options
Only the last was built.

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

## What is left
- A logged test of a function, such as `DIV(ms, 100) > 10`, is the same text as `ms BETWEEN 1100 AND 5000`. So 7,300 still fails it, and now passes its negation. Only the compiler can write it otherwise, for new jobs.
- A logged job has no cohort for the value.
- The SDKs of earlier releases still drop it.

## Tests
`clamping` in `phone` compiles SQL, and reads what the aggregator gets. It counts 280 slow scans. `an25_` in `commands` does the like on a cluster, and was a known issue.
