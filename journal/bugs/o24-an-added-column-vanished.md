# O24: a column that had been added to the schema could vanish again

**How it showed.** An independent tester of the operator's tools emptied the ledger's disks while the only front that kept the directory was down, repeated the last `tally schema apply` as the guide says, and added a column.
When that front returned, the column was gone. By reading, the tester also saw that of two commands at once, the first could succeed and then lose to the second.

**Cause.** Versions were numbered from 1 again after the loss, and the greater number wins when copies of the directory are merged. And nothing tied a new version to the one that it had been checked against.

**Fix.** A version's number is at least the time, as a weighing's is. It also names the version that it replaces, and the ledger refuses it if that is not the present one.
The new one must also keep all that the folder's `public/schema.toml` has, since that is the last that was applied from there.

**Tests.** In `commands`, `a_schema_that_was_applied_after_the_directory_was_lost_outlasts_the_old_copy` and `of_two_schemas_that_were_checked_against_the_same_one_the_second_is_refused`. Both failed before the fix.
The tester's scripts hold with it.

**Cost.** The directory's format has one more field. The command must be given again if something is withdrawn at the same moment.

## The attempt to break it

Another independent tester found [O24b](o24b-an-early-schema-was-built-upon.md).
