# H12: changes that the schema allows made rates and averages wrong

Found by the independent review of `998b8ca`.

**How it showed.** An old app answered `COUNTIF(kind = 'qr_code') / COUNT(*)`, and could add only to the denominator. After `score` became optional, a running `AVG(score)`
read 7.000 for a true 9.

**Cause.** A phone checked a job's columns against its schema, but not its values. `AVG` tested for NULL only if the column was optional when the job was made.

**Fix.** A phone skips a job that tests a column for a value which its schema lacks, or for a range that lies wholly outside its own. That depends only on the offer and the app.
The compiler writes a range that lies outside the *current* schema in another way, so that current apps still answer. The denominator of an `AVG` of a column always tests for NULL.

**Tests.** `a_job_that_asks_about_values_that_the_app_cannot_record_is_skipped`, `an_average_leaves_out_rows_that_lack_its_column` and
`no_job_names_a_range_that_lies_outside_its_own_schema`.

**Cost.** An `AVG` no longer shares its denominator with a selected `COUNT(*)`, which takes one more counter.

## The attempt to break it

An independent review found two cases that stayed open, each with a test. After a range is widened, a running `AVG` reads 9.000 for a true 15 (H12b). The console now gives the bounds on values beside the result.
An old app still answers `kind NOT IN ('download', 'other')`, which means `kind = 'qr_code'` (H12c). Both needed a job to say which schema it was made for, and have since been fixed: see [H12b](h12b-a-widened-range-was-cut.md) and [H12c](h12c-old-apps-answered-about-new-values.md).
