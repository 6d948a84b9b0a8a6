# AN30: default bounds were called `bounded`

**Found** by an independent test of [the fix of AN7](an7-clamped-values-had-no-caveat.md), for a percentile of `hours_covered` and for `AVG(IF(…, NULL, app_version))`.

**Cause.** A branch that is NULL counted as 0, and every built-in column was given the range of a count of rows.

**Fix.** Such a branch has no value, and each built-in column has its own range.

**Test.** Four more cases of `an_average_or_a_percentile_is_bounded_…`. **Cost:** none.
