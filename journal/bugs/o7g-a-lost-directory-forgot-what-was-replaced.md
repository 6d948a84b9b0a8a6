# O7g: a lost directory forgot which of the issuer's settings were replaced

**How it showed.** The issuer's `accounts` and its first seed were replaced. Then every disk of the ledger and of the front was emptied, and the issuer started with its old `issuer.toml`. The trial credentials earned tokens again.

**Cause.** The fixes of [O7b](o7b-a-leaked-seed-came-back.md) and [O7c](o7c-old-credentials-came-back.md) kept their record only in the ledger's directory, which the witnesses do not keep.

**Fix.** The ledger logs a revocation of each seed and each `accounts` that has been replaced, and the issuer heeds those. An issuer with other `accounts` than the first reports the first too, so they are revoked even if they never ran.

**Tests.** In `issuing`, in `commands`: `replaced_accounts_and_seeds_stay_out_after_every_copy_of_the_directory_is_lost`, which failed with "the old credentials work again" before the fix,
and `settings_that_never_ran_stay_out_after_every_copy_of_the_directory_is_lost`.

**Cost.** One entry in the log for each setting that is replaced. The ledger takes 1,024 seeds and `accounts` in all, so that a broken issuer cannot fill the log.
A seed that is listed behind the first is now replaced for good, even if the order was a mistake. A new seed mends that.

## The attempt to break it

By reading, and by running its tests again. The issuer's settings are counted before their revocations are logged, so hanging up early gains nothing. Requests that arrive together can each pass the bound of 1,024, but only once.
A revocation is a hash under a label of its own, so the issuer can revoke nothing else with it.
