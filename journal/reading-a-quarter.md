# Reading a quarter

**The problem.** A sum covered one range, so a quarter by weeks took thirteen commands. An export covered one job, and fetched all of it each time.

**Sums for each period** call the existing sum once for each, so there is no second estimator. A release cannot be split, so it counts where it starts, and a period that lacks hours or has others says so.

| For the export, weighed on paper | Verdict |
|---|---|
| A cursor in the log | A release whose numbers come late would fall behind the cursor, or hold up all later ones |
| One table for all jobs | Their columns differ |
| **A file for each release** | Chosen. The folder is the only state, a run can be cut off anywhere, and each release is verified |

A day of a job by `event_date` changes for a week, so its file is rewritten whenever a later day arrives. Other files keep the caveats and the denominator that were known when they were fetched.

## Subtotals
The demo's regions summed to 16,917 of a total of 20,975, and no row had the rest. `GROUPING SETS` was refused. A sum `--by` some columns of a `ROLLUP` passed over its subtotals, and so gave a lower bound where the whole was known. It now uses them.

| For grouping sets, weighed on paper | Verdict |
|---|---|
| Phones count each set | Sharpest for two columns with many values. It changes the protocol, the phone's bound on work and both judges, and phones of 0.1 would skip it. Not built |
| **Phones count one `ROLLUP`, and a front sums the other sets** | Chosen. Columns with few values come first, so regions beside platforms are each a sum of two cohorts, with √2 times the noise |

| For adding up | Verdict |
|---|---|
| Least squares over the levels | It would change the numbers of releases that are out, and still need a row for withheld cohorts. Not built |
| **The total less its rows** | Chosen. It is exact, and also has the noise when nothing is withheld |

Rows share the error of their pooled ratio, so the rest's interval comes from their sum as estimated in one piece.
In 200 releases of one made-up fleet, it held the truth 594 times of 600 for a `ROLLUP`, 400 of 400 for two sets, and 794 of 800 for a `CUBE` (`make one IN=lib NAME=subtotals FLAGS=--no-capture`). So it is wider than it need be.

A program written for 0.1 may find a grand total by its empty cells, and would find the rest too. So exports of jobs that 0.1 could have made have no such rows.
