# H8: a new model's warnings were counted under the old model's version

Found by the independent review of `998b8ca`.

**How it showed.** An app whose schema allows versions 1 to 16 downloaded model 17. Its warnings were then recorded with `model_version` 16.

**Cause.** The SDK took the newest model, whatever its version. The app's description with that version was refused, and the old description stayed in force.

**Fix.** A refused description now replaces the old one with the columns that were allowed, so no row gets a false label. And the SDK takes the newest
model that the app's schema can name, so the phone goes on recording. It takes another only if none of those is offered, or if the app asks for it.

**Tests.** `a_refused_description_does_not_leave_later_rows_with_the_old_one` in the SDK, and
`test_an_app_keeps_to_the_newest_model_that_its_schema_can_name` in `crates/sdk/tests/phones.py`.

**Cost.** An old app gets a model beyond its range only with an update, or once the older models are retired. In that last case it recorded no rows, which is [H8b](h8b-a-phone-that-recorded-nothing.md).

## The attempt to break it

By reading, a description with several wrong columns, and an offer with no model that the app can name, give no row a false label. Nothing was found.
