# FD6: `percent > 20%` meant `percent > 0.2`

Found by an independent test of `7b0cf15e`.

**How it showed.** A column `ROUND(100 * a / b, 1)` of about 9 fired `percent > 20%`.

**The cause.** The parser divided by 100 for any number.

**The fix.** `%` is taken only for a share: one count over another, or arithmetic on those with no factor. Anything else is refused, with the condition as it should be written. Guessing the unit from a factor of 100 was rejected, since an average of a column of percentages has none.

**The cost.** SQL that had such a limit is now refused. A logged job keeps the limit that it has, which its alert's text shows.

**The test.** `a_percent_sign_is_only_for_a_share`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
