# H12h: a cohort lacked the old apps, with no mark

**How it showed.** Three phones had `memory` 12. One app's schema lacked that column, one had it up to 8, and one up to 16. `memory, COUNT(*) FROM check_ins GROUP BY 1` counted one phone in the cohort 12, and had no caveat.
The same number had one if it was asked for with `WHERE memory = 12`.

**Cause.** A job that only groups by a column was held to lose nothing, since a row that lacks the column is in no cohort. But the phone belongs in one whether or not its app can say which. [H8b](h8b-a-phone-that-recorded-nothing.md) saw that for `model_version` alone.

**Fix.** A job has `older_apps` if it reads any column that a schema declares, in any way. Both exceptions are gone.

**Test.** `a_job_that_only_groups_is_marked_if_an_old_app_is_missing_from_its_cohort`, through the phones' own code, failed without the fix.
`a_job_is_marked_if_an_old_app_keeps_from_it_rows_that_it_would_count` now demands the caveat of its job that groups by `kind`, and demands none of one that groups by `hours_ago`. The test in `commands/names.rs` expects the caveat in its exports.

**Cost.** Nearly every job with dimensions has the caveat, even if the schema has never grown.

## The attempt to break it

An independent review compared each reason for which a phone skips a job with the jobs that have no caveat. It ran a job on a new table through the phones' own code, and found it short and unmarked, which is [H12i](h12i-a-new-table-lacked-old-apps.md).

By reading, one way is left for a plain count of warnings to be short. If a newer model gives a score beyond the app's own schema, and the app records it as it is, the row is refused and dropped. The app is told so, and can avoid it by clamping the score. `docs/sdk.md` now says that.

The changed tests were read. `commands/names.rs` still compares whole exports, and the job that groups by `hours_ago` takes over the demand for no caveat.
