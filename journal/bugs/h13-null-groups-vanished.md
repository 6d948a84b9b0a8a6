# H13: rows whose group was NULL vanished

Found by the independent review of `998b8ca`.

**How it showed.** `GROUP BY ROLLUP (IF(confidence >= 900, 'sure', NULL))` gave a grand total of 10,000 for 30,000 rows.

**Cause.** A release has no cohort for NULL, and a phone dropped a row that had no cohort from every subtotal too.

**Fix.** The compiler refuses a group that can be NULL, with a hint. A running job can still meet such a row, or a value that it does not list, once the schema has grown. So
a phone now counts a row in every subtotal that rolls up the dimensions in which it has no place.

**Tests.** `a_group_that_can_be_null_is_refused` and `a_grand_total_includes_rows_that_have_no_cohort`.

**Cost.** Some SQL that was accepted now needs an `ELSE` or a `WHERE`. The rule for subtotals in `docs/protocol.md` changed, and with it one of the question vectors and the phone in `outside/`.

## The attempt to break it

By reading, an independent review found no group that can be NULL and passes the compiler. The console's sums over a job without `ROLLUP` did leave out newer values with no mark, which is H13b.
