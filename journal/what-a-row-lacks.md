# What a row lacks

## The problem
A number was whole unless one of several places marked it, and each marked only the numbers that it knew of. Sums marked counts but not rates, missed hours marked nothing but a footer, and a new caveat marked nothing at all.

## Options
| Option | Verdict |
|---|---|
| Another flag on each kind of number | Each format and each operation must then know each flag, which is how the marks were lost |
| Caveats alone | They are about a whole result. One withheld cohort would mark every row of a sum |
| **A set on each row, made in one place** | Chosen |

`lib/results/src/lacks.rs` makes that set from the result's caveats and from what a sum knows of the row. Its match over caveats is exhaustive, so a new one does not compile until it says what rows lack. "At least" on counts and on counts for each 1,000 follows from the set,
arithmetic takes it from the counts, and tables put a `*` on other numbers. So counts with missed hours say "at least" too.

`older_apps`, `may_be_outgrown` and `shared_limit` put nothing in the set. Nearly every job on check-ins has the first for life, and a mark that is always there is not read.
With `shared_limit` in it, every count of the demo said "at least".
