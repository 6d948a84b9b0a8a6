# H12i: a count of a new table lacked the old apps, with no mark

**How it showed.** Two phones each scanned a link, and one had an app whose schema lacked the table `scans`. `COUNT(*) FROM scans` counted one, and had no caveat. A job that asked about `scans_seen` in `check_ins` had one.

**Cause.** The caveat `older_apps` went by a job's columns alone. [H12e](h12e-old-apps-left-out-unmarked.md) held that such a job lacks nothing, since old apps record no such rows.
But as in [H12h](h12h-a-cohort-lacked-old-apps.md), the thing happens whether or not the app can record it. The count grew with the app's rollout, and its estimate for each hour claimed to be the whole fleet's.

**Fix.** A job also has the caveat if it reads any table other than `warnings` and `check_ins`, which every schema has.

**Test.** `a_job_on_a_table_that_an_old_app_lacks_is_marked_though_it_reads_no_column`, through the phones' own code, failed without the fix.
`an_engineer_reads_rates_subtotals_percentiles_and_domains` demanded no caveat of its job on `scam_reports`. It now demands the caveat there, and none of a new job that only counts check-ins.

**Cost.** Every job on a declared table has the caveat, even if the schema has never grown.

## The attempt to break it

An independent review asked what else keeps rows from a job that has no caveat. An old app dropped a warning whose score its schema lacked, which is [H8c](h8c-a-new-models-score-dropped-the-warning.md).
By reading, a phone has no other reason in its schema to skip such a job, since every schema has `warnings`, `check_ins`, `hours_ago` and `warnings_seen`.

The changed test is as strict. It still demands that one export lack the caveat, and now also that this export has rows. That `hours_ago` alone brings no caveat is still demanded by `a_job_is_marked_if_an_old_app_keeps_from_it_rows_that_it_would_count`.
That test, the browser's tests of the demo's console, the test of exports in pandas and the Python phones were run, and passed.
