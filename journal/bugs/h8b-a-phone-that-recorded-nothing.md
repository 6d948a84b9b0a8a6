# H8b: a phone that could not name its model passed for one that saw nothing

**How it showed.** An app whose schema ends at model 16 described its phone with model 17. The SDK then dropped every row. The phone still has its row in `check_ins`, with `warnings_seen` 0, so
the share of phones that are warned comes out too low, as does every count of events. `warning-rate`, and any job that only groups, had no caveat.

**Cause.** A row was dropped for lacking one of the phone's columns, although most jobs do not read that column, and the row in `check_ins` was kept without it.

**Fix.** Such a row is kept, without those of the phone's columns that are not known, so it is like the phone's row in `check_ins`. The error is still counted, so an app's tests still fail on it.
That holds for any of the phone's columns, and for a phone that was never described. A job that does not read the column now has the right numbers.

A job that tests the column already had the caveat `older_apps`. One that groups by `model_version` now has it too, since these phones belong in the new model's cohort and are not in it.

**Tests.** `a_phone_that_the_schema_cannot_describe_keeps_its_rows_without_the_unknown_columns` in the SDK, and `a_job_that_groups_by_the_models_version_is_marked_for_older_apps` in `phone`. Both failed without the fix.
`a_refused_description_does_not_leave_later_rows_with_the_old_one` expected the row to be dropped, and now expects it to have no version. `phones_are_counted_and_an_engineer_reads_the_release` now expects the caveat in its export.

**Cost.** More jobs have the caveat. A row whose own columns are wrong is still dropped: that is a mistake in the app, which its tests are told of.

## The attempt to break it

An independent review tried another of the phone's columns than `model_version`, through the phones' own code. A job that grouped by it lacked the old apps and had no caveat, which is [H12h](h12h-a-cohort-lacked-old-apps.md).

The changed tests were read. The export's still compares the same bytes. The SDK's still refuses a row with the old version, and the new test beside it demands that the row is kept.

A later review had a row's own column hold a value that only a newer model gives. The row was dropped, which is [H8c](h8c-a-new-models-score-dropped-the-warning.md).
