# A cohort for other values

## The problem
A job lists its cohorts when it is logged. A row was in none of them if the schema had since gained its value, if its integer was beyond the range, or if the SDK had dropped a name that the schema lacks.
Only the first was marked. With three phones on `ios` and three on a new platform, a sum over platforms read 3.

[We had planned a position for such rows, and not built it](rolls.md#a-position-for-unlisted-values), mainly because it is empty in a healthy fleet. An empty cohort is withheld, and a sum that lacks a withheld cohort says "at least".

## How phones learn of it
Only the last was built.

| Option | Verdict |
|---|---|
| A new member of the question | Every phone in the field would skip every new job |
| A `CASE` that lists the values, with an `ELSE` | Earlier SDKs would send it too. But a name takes 14 bytes there and 3 in a dimension, and a phone's work is charged by the byte, so a job by region would cost it over twice as much (reckoned). An app that lacks one of the names would skip the job |
| One cohort for the whole job, and not a position in each dimension | Cheaper, and more often over the threshold. But a sum by region could not have the region's rows of a new model |
| **The notes name the dimensions, and the last position takes what has no other** | Chosen. Earlier phones ignore the notes, and answer as before |

Which dimensions need it is decided by the code that gives the caveat `unlisted`, on a schema in which everything has grown. So a filter that closes the list, a `CASE` with an `ELSE`, and the library's own columns cost nothing.

## When a withheld `(other)` is taken to be empty
| Option | Verdict |
|---|---|
| Never, as for any cohort | Every healthy sum says "at least" |
| Always | An app that records a model beyond the range would leave small regions short, beside a large one that shows it |
| **Until the schema has grown, or some row of the same releases has that label** | Chosen. What it can then hide is under the threshold in every cohort |

Once there is such a sign, the row and the sums over its dimension are lower bounds, since earlier SDKs send nothing there. We had planned one more roll, which only new SDKs can read, to take that mark off at 99%.
It was not built. It would cost every deployment 0.3% of its budget, to unmark a job that should be replaced anyway.

## What it costs
- The guide's example has 17 × 251 positions, and not 16 × 250. Its plan went from 96 s of the aggregators' time to 102 s. Its noise and thresholds are the same.
- A job that would become large goes without. So does every logged job, and its renewals.
- A column of integers in an export cannot hold the label. It is empty, and the row's `caveats` tell it from a subtotal.

## `(earlier)`, which was not built
The same position in `event_date` would take the days that are over a week old, which phones now drop. It would change no day's count and no sum, since nobody could say which days its events are of, or whether they precede the job.
And it would spoil the days that such a phone can still send. A phone draws one cohort, and weights it for the rest. Say that it comes back after three weeks, with one warning a day. It now sends one of seven days with a weight of 7.
With `(earlier)` it would send one of them a third of the time, with a weight of 21. That is 20 in variance for each day where it was 6, and is over a wide cap of 16 (reckoned).
A day's upper end already allows for the dropped days, by the gap between the two ways in which `coverage` counts phone-days.

## Tests
`others` in `query` and in the front's sums, `clamping` in `phone`, and `an2_` in `commands`, which was a known issue and now reads 6.
