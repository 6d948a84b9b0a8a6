# Drawing a cohort, and metering narrow counts apart

This is the phone's half of unbiased counts, and how the judges check it.

## The problem
With default options `reported` was released as 81,210 ± 286, where the truth was 119,746. A phone kept only its busiest cohort, so rare cohorts lost most. And a phone that ran out of
budget sent nothing, so the loss fell on the busiest phones, and nothing showed it.

## The draw
A phone draws one cohort in proportion to its rows, and divides its counts by that chance. `client/question/tests/sample.rs` tries every pair of coins on a grid, and gets each cohort's true total exactly.

- **Rounding is in integers:** `(count·n + ⌊v·r⌋) / r`. One coin serves the whole cell, so a rate's numerator never passes its denominator.
- **Rows are not cut to the cap before they are summed**, as they are in other jobs. Otherwise one row over the wide cap would not set `cut`.
- **Coins come from one seed for the upload,** hashed with a counter. Each level takes two, with or without rows, so neither the system's randomness nor the time depends on the events.
- `Question::cells` demands the coins. A second function beside the old one would have let a caller count a sampled job without the draw, and silently.

## The narrow budget
| Option | Why not, or why |
|---|---|
| A new field in each of the meter's accounts | It changes the phone's stored state |
| **A second account, under a hash of the job's id** | Chosen. It has the same total and pace, and nothing stored changes. Such a job takes two of the 512 accounts |
| Charge narrow counts as the meter charges sections, 1, 3, 5 times their price in one release | A second installation adds to the same release without knowing of the first. Only `m` times the price covers that |

The ordinary meter still checks the finished section, so the limit on all jobs rests on nothing new. A section that fails *any* limit is tried again without its narrow counts. The design had that only for
the narrow budget, but the wide count measures the loss whichever limit caused it.

A job whose other columns alone could pass its budget is skipped. Metering it as a whole would be as private, but its wide counts would then be held back too, while its release claimed that they measured the loss.

## The judges
Neither can predict a cell. The Python judge already read sealed records. The Rust judge worked from phones' rows, so the history gained `Drew`, and two checks: that the rows could give the cell, and that the
first, the busiest and the lowest cohort are each drawn as often as their rows say (Bernstein's bound, one false alarm in ten million).

**A wrong guess:** the first test of reinstalls in Python did not catch a phone that trusted its new meter. Its phones seldom reached the wide cap, so the other columns' unused worst case hid the second narrow budget.
Only phones at every cap on every day show that fault, and both tests now use those.
