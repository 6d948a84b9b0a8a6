# H13b: the console's totals left out new values

**How it showed.** By reading. After the schema gained a value, or made a column optional, such rows were in no cohort of a running job. Without a `ROLLUP`, the console added up the cohorts and called that the total.

**Cause.** The console took a job's dimensions to list every value that a row can have.

**Fix.** It compares each dimension with the current schema, allowing for the job's filter, and marks a sum over one that lacks values as *outgrown*. A dimension that is a `CASE` was not compared, which is [H13c](h13c-a-case-was-never-outgrown.md).

**Test.** "a sum of cohorts is marked once the schema has values that the job lacks", in `tools/browser/large.test.js`.

**Cost.** Releases from before the schema grew get the mark too.

## The attempt to break it

A second review attacked it by reading, and ran nothing. It tried negated and nested filters, optional columns, ranges that grew at either end, and subtotals that phones count themselves. It found no fault beyond the `CASE` that is named above.

Later, the mark was taken out of `totals.js`, and in a browser the test failed, alone in its file. A sum now also says what it may lack without any schema ([H12g](h12g-an-old-schema-on-both-sides.md)).
