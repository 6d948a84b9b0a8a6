# H2: most quotients were biased

Found by the independent review of `998b8ca`.

**How it showed.** `COUNTIF(action = 'blocked') / COUNTIF(action <> 'none')` read 1.000 (0.973 to 1.028) for a true 0.333.

**Cause.** Only a test divided by `COUNT(*)` counted the same rows on both sides. In any other quotient each side was capped alone, and the larger was cut more.

**Fix.** Both sides of every quotient count a phone's first *n* rows in the cohort, where *n* is the most rows that both sides' bounds hold in full. If a sum's bound cannot hold
even one row, the quotient is refused, with a hint to use `AVG`. Phones need no change.

**Tests.** `a_rate_whose_denominator_is_a_countif_counts_the_same_rows_on_both_sides` and `a_sum_divided_by_a_count_counts_the_same_rows_on_both_sides`.
The planted bug is `quotient-sides-capped-alone`.

**Cost.** A quotient of two rare things now sees only those among a phone's first rows. Its bounds can be raised, or a `WHERE` can leave the other rows out.

## The attempt to break it

By reading, an independent review found no quotient whose sides count different rows, whether of `COUNT(*)`, of sums with their own bounds, or on `check_ins`. A rate in `tally job try`, grouped by a column of events,
held its truth in all four cohorts. A range that is widened later can cut a sum again, which is H12b.
