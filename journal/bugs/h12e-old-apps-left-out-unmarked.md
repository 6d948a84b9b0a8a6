# H12e: old apps were left out of a count, with no mark

**How it showed.** After the schema gained `qr_code`, an old app with one other warning sent nothing to `COUNT(*) … WHERE kind <> 'qr_code'`. So the count lacked every phone that had not updated, and had no caveat.

**Cause.** `older_apps` followed from a question's `needs` alone. A phone also skips a job that names a value or reads a column which it lacks.

**Fix.** A job has the caveat if it tests, adds up or rolls up any column that a schema declares. A job that only groups by such columns needs none, since a row that lacks one is in no cohort.
The caveat still follows from the job alone, so no front can hide it.

**Test.** `a_job_is_marked_if_an_old_app_keeps_from_it_rows_that_it_would_count` gives twelve questions to an old app, through the phones' own code. Without the fix it failed on the first.
Three tests had to change. `exports_have_stable_columns_and_load_in_pandas_and_duckdb` expects the caveat in its rows, since its job has a filter. `an_engineer_reads_rates_subtotals_percentiles_and_domains` now expects the caveat on its job `rates`, and none on `reports`. The test of a wave looks for `may_hold_back` among a job's caveats, where it expected that one alone.

**Cost.** Most jobs with a `WHERE` or a `COUNTIF` have the caveat, even if the schema has never grown, because a job does not say how old its columns and values are. It does not say how many phones are left out.

## The attempt to break it

An independent review read which jobs a phone skips against which have the caveat. A job that only groups by a new column has none, and each of its cohorts is right, but the console's sum of them lacks the old apps.
In a browser that sum had no word of it, which is fixed with [H12g](h12g-an-old-schema-on-both-sides.md). A job on a new table has no caveat either, and lacks nothing, since old apps record no such rows.

The three changed tests are as strict as before:

- The test of exports still compares every byte, and its job has a filter, so the caveat is due.
- The test of rates demanded that one export lack the caveat. It now demands that of `reports`, which reads only `hours_ago`, and demands the caveat of `rates`.
- The test of a wave still demands `may_hold_back` exactly when phones hold back. It no longer refuses other caveats beside that one, but `a_job_is_marked_unless_its_budget_pays_for_every_bound_on_every_day` and the test above do.
