# O7e: trial accounts that had never run counted as the newest

**How it showed.** The operator named his own accounts on the issuer's machine before its first start. The copy under `machines/` came back later, and the trial credentials earned tokens.

**Cause.** The fix of [O7c](o7c-old-credentials-came-back.md) ordered `accounts` by when the ledger first heard of them, and it heard of the trial's last.

**Fix.** `tally init` writes the hash of the first `accounts` into `issuer.toml`, as `first_accounts`. An issuer that has those reports them with the time zero, so any others outrank them.
By reading, this also holds after the directory is lost, once the issuer has reported its own `accounts` again.

**Test.** `issuing::trial_accounts_that_never_ran_earn_no_token_when_the_first_configuration_comes_back`, in `commands`. Without the fix the old credentials worked again.

**Cost.** `issuer.toml` has one more setting, which it must have. Other `accounts` that the ledger has never heard of still count as new, since that is how the operator changes them.

## The attempt to break it

The trial's accounts were replaced before the issuer's first start, every disk of the ledger and the front was emptied, and the first `issuer.toml` came back. By reading, nothing then knew of the later accounts,
as in the case that was run for [O7g](o7g-a-lost-directory-forgot-what-was-replaced.md). With that fix the run refuses the trial's credentials: see `settings_that_never_ran_stay_out_after_every_copy_of_the_directory_is_lost`.
