# Jobs in SQL

Jobs were TOML files that each repeated their columns' values. A misspelt value was accepted, and would have spent a
month's budget on counting nothing. SQL over a declared schema replaced them; the job's entry did not change.

**Reading the privacy clause.** `sqlparser` has no `WITH DIFFERENTIAL_PRIVACY`. One way is to cut the clause out and
parse the rest as a query, but then every field of its `Query` and `Select` must be checked for being empty, and a field
added in a later version would be silently ignored. We read the order of the clauses ourselves, with its tokenizer, and
hand it each expression. Whatever is left over is an error. For the same reason a call of `COUNT` must print back as just
its name and arguments. Its `recursive-protection` feature is off: a limit of 600 words and 12 levels bounds the stack
instead, and a test tries long chains and deep nests on a 2 MiB stack.

**When a job starts.** The old default was the next hour. Then every daily release straddles a midnight, a phone can be
in it twice, and by the formulas of `docs/privacy.md` the noise grows by √2 and the gate doubles, for the job's whole
life. Waiting less than a day is cheaper, so a job starts at the next time that suits its releases. `start = 'next hour'`
is there for whoever cannot wait, and the plan shows the price.

**Filters.** Phones evaluate a conjunction of tests of single columns. Any mix of AND, OR and NOT on one column is a set
of runs of integers, so all of that compiles; 2,000 random expressions are compared with a direct evaluation. OR across
columns would need a new wire format and a more complicated phone. It is refused, with a hint; none of our twenty
questions needed it.

**Denominators.** Counting quiet phones in a job of warnings needs a second kind of cell on the wire. A second job on
`check_ins` needs nothing, but the rate then comes from two jobs. We kept that, and had the phone add one column to its
check-in row, `warnings_seen`, so that "phones warned, of phones" is a single job.

**The plan is worked out, not simulated.** Simulating the twenty examples for 40 million phones took 47 s, which is no
use beside an editor. The plan multiplies the columns' distributions, merging cohorts within 3% of each other in size, so
2^63 cohorts cost no more than a thousand. A separate simulation (`crates/query/examples/day`) checks it. That repeats the
phone's bounding rules instead of calling them, since the real ones sit behind a verified offer and a sealed upload.

The check found one mistake. With `max_groups_contributed = 3`, the plan took a phone's cohorts to be as many as its
rows, and capped the resulting share at 1. For `who-sends-scams` it said that 100.0% of warnings were within bounds; the
simulation said 97.7%. Taking the number of cohorts to be geometric gives 97.1%, and for `trust-by-score` 98.1% against
99.2%: still off, but by less at worst, and on the cautious side. The share released agreed from the first run (93.0%
against 93.1%).

**Which share is "released".** Warnings in cohorts that appear are 93.1% of the example's day, but the bounds have cut
3.6% from those cohorts, and no interval shows that. The plan reports the two apart, since they have different cures.

**Left undone.** Every column of a release gets an equal part of the budget, so a rare count such as `reported` cannot be
given more; that needs weights in the entry. The schema is not in the ledger and is fixed at `tally init`: to add a
column, edit `public/schema.toml` and the copy in each front's configuration. Old jobs are unaffected, as each carries its own values.
