# H13d: a schema could list other values for `action`, and warnings then fell in no cohort

**How it showed.** An independent tester of the clients made a deployment whose schema gave `action` the values `ignored`, `blocked` and `reported`, and grouped by it.
Three of a phone's four warnings were in no cohort. The SDK reported no error, and the release had no mark.

**Cause.** The library fills in `action` itself, past the schema's check of values. The compiler took the declared values for all that there are.

**Fix.** A schema is refused unless its `action`, if it has one, lists exactly `none`, `trusted`, `blocked` and `reported`. The library's other columns cannot be declared at all.

**Test.** `a_schema_must_give_action_the_values_that_the_library_records` in `commands`, which failed before the fix.

**Cost.** Such a schema must be corrected before a deployment can be made with it. This changes a format: a deployment that an earlier commit made with such a schema must be made again. None exists outside tests.

## The attempt to break it

An independent tester found no way past the check, and showed that cost. The fronts of such a deployment no longer start, and if a schema was ever applied to it, no command mends it.
