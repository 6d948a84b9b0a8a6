# ED30, AN31: the test for a NULL key tried every value

**Found** by an independent test of [the fix of AN2](an2-an11-unlisted-was-missing-or-false.md). With a `CASE` that has no `ELSE`, on a column of 500,000 values, a day's sum took up to 20 s. On a wider column the job was falsely `unlisted`.

**Cause.** That fix asked the compiler's question for each release. It tried every value, and said yes if there were too many.

**Fix.** Tests compare only with constants, so it tries one value from each run between them. Using only the sets that `unlisted.rs` gathers would give false marks for tests of two columns.

**Test.** `a_case_with_no_else_lacks_no_values_of_a_column_however_wide`. **Cost:** none.
