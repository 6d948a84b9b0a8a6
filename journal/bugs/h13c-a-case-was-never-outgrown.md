# H13c: a sum over a `CASE` was never marked as outgrown

**How it showed.** A job grouped by `IF(score >= 8, platform, 'other')`, and the schema gained a platform. Such rows were in no cohort, and the console's sum had no mark.

**Cause.** [H13b](h13b-a-sum-that-lacked-new-values.md) compared only dimensions that are a bare column. It also tried only the two ends of a range's new values against the job's filter.

**Fix.** The console follows each branch of a `CASE`, with the tests that lead to it, and marks the sum if a branch can give NULL or a value that the job lacks. A dimension that is a test is marked if it reads a column
that has become optional. Buckets whose results are constants take in every new value, so they stay unmarked. The filter is tried on each side of every number that it names.

Only the console adds up cohorts. The API, exports and the command line give each cohort by itself, and a `ROLLUP`'s subtotals include these rows.

**Test.** "a sum over a CASE or a test is marked once the schema lets it come out as something that the job lacks", in `tools/browser/large.test.js`, failed in Chromium without the fix.

**Cost.** None.

## The attempt to break it

An independent review read each kind of expression that a group can be. A `CASE` with no `ELSE` is refused by the compiler, and a clamp is never a group. It found nothing, and ran only the console's tests.
