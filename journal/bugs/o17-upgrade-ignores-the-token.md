# O17: `tally upgrade` ignored `TALLY_TOKEN`

Found by the independent review of `998b8ca`.

**How it showed.** It failed with 401 once the first publisher's token had been revoked.

**Cause.** It always read `admin/publisher.token`.

**Fix.** It takes `--token` and `TALLY_TOKEN`, as `tally build publish` does.

**Test.** `mishaps::an_upgrade_uses_the_token_that_it_is_given`, in `commands`.

**Cost.** A `TALLY_TOKEN` that is set to a lesser token now makes it fail.

## The attempt to break it
By reading, nothing was found.
