# X1, H3: a reader's 1.4 kB of SQL ended a front

Found by the independent review of `998b8ca`.

**How it showed.** Nine nested `CASE x WHEN` of ten arms, sent to `/api/sql/plan` with a reader's token, ran a front out of memory.

**Cause.** `CASE x WHEN` compiles `x` again for each arm, and a quotient compiles again each count that it names. The limits on the text bound neither, and the
job's size was checked only afterwards.

**Fix.** Compiling draws on one budget (`query/src/budget.rs`), and each step pays before it is taken. A job that would not fit in an entry is refused before its
noise is chosen. Planning had the same kind of fault, so it is bounded too: a long question is forecast from fewer combinations of values, their labels are no
longer copied, and the simulated lives pay for a `ROLLUP`'s levels. A request that plans many jobs takes one turn on the processor for each, so others get theirs between,
and its work ends if the caller hangs up.

**Test.** `short_sql_that_stands_for_a_huge_job_is_refused_before_it_is_written_out`. The planted bug is `compiling-has-no-budget`.

**Cost.** A question of over 4 KiB whose tests tie very many values together gets a rougher forecast.

## The attempt to break it

An independent review ran some 120 hostile texts through the compiler: forms that make a parser backtrack, around 15,000 values; chains of 570 operators; deep types; the ends of the integers; and the widest
`ROLLUP`s. Those that compiled were planned for the largest fleet. None panicked, and none took half a second. Many plans at once still held up all other work, which is X1b.
