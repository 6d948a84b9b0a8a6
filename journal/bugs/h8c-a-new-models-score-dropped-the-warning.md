# H8c: a value that an old app's schema lacked dropped the whole warning

**How it showed.** An app whose schema has scores from 5 to 9 recorded a warning with a score of 10, as a newer model may give. The SDK dropped the row. So it did for a name that the schema lacks, and for a column that was missing or unknown.
The phone still checks in, so `COUNT(*) FROM warnings` and the share of phones that are warned would be too low. Neither reads a declared column, so neither has a caveat. The SDK's guide only told apps to clamp such values.

**Cause.** [H8b](h8b-a-phone-that-recorded-nothing.md) kept a row that lacked one of the phone's columns, but took any other fault for a mistake that the app's tests would find. They cannot, if the model is newer than the app.

**Fix.** A row of a table that the schema has is never dropped for what it holds. It is kept with the columns that are allowed, and the error is still counted, so an app's tests still fail on it.
A job that does not read the wrong column now has the right numbers. One that reads it finds NULL, and already has the caveat `older_apps`.

A row that gave a wrong value for one of the phone's columns must not take the description's value instead, which would be a false label. So a row now takes the description once, when it is recorded, and not again when it is written.

**Test.** `a_row_is_kept_without_the_columns_that_the_schema_does_not_allow`, in `sdk`, failed without the fix: none of its five rows was kept.

Three tests expected such rows to be dropped. Each still demands the same errors, and that no wrong value is kept, and now demands the row without it:
`a_refused_row_is_counted_and_fails_the_apps_test`, `a_phone_that_the_schema_cannot_describe_keeps_its_rows_without_the_unknown_columns`, and `test_what_the_schema_does_not_allow_is_refused_and_not_kept` in Python.

**Cost.** A row may lack a column that is not optional. `AVG` leaves such a row out, but a rate over `COUNT(*)` has it in its denominator, as the caveat says.

## The attempt to break it

An independent review ran the tests of the Kotlin and Python phones, the typed calls, the demo and the README, and all passed. Swift was not run. The rest is by reading, and found no fault.

Every job that reads a declared column has `older_apps`. `AVG` and a percentile's buckets leave NULL out, whether or not the column is optional. The `ELSE` of a `CASE` takes the row, so a score of 10 can be counted as "low", under that caveat.
A kept row has only values that the schema allows, and its domain is wiped as any other row's is. A typed `testRows()` throws for such a row even after the folder is opened again, if it lacks a required column of its table.

The three changed tests demand the same errors as before, and now say which rows are kept. The Python test's counts are still compared exactly.
