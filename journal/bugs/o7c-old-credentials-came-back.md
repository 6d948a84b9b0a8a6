# O7c: a replaced issuer honoured the trial credentials again

**How it showed.** The operator named his account service in `issuer.toml` on the issuer's machine only. The machine was replaced from the copy under `machines/`,
and the trial credentials earned tokens again. Nothing showed it.

**Cause.** Only `issuer.toml` said who vouches for accounts, so an old copy of that file could not be told from a current one.

**Fix.** Before it takes any credential, the issuer gives the ledger's directory a hash of its `accounts`, and the directory keeps when it first heard of each. An issuer whose
`accounts` are not the newest answers 503, fails `/readyz`, and makes `tally status` fail with the reason. It asks through a write, since a read may be stale. This holds
however the old file came back, by a replacement or by `cp`.

A setting that existed only on a lost machine cannot be brought back, since the directory holds no secrets. So the manual still says to make each change in both copies.

**Test.** `issuing::accounts_that_were_replaced_earn_no_token_when_an_old_configuration_comes_back`, in `commands`.

**Cost.** The directory has a new member, and each start of the issuer makes one or two more writes to it. To go back to earlier `accounts` on purpose, the operator must raise
the new setting `accounts_revision`. The outage test of the account service now does that when it mends its fault. The record is lost only if the ledger loses all its disks
and every front its copy, and a running issuer then reports its own `accounts` again.

## What was left: O7d

A front's and a ledger replica's own settings still went back unnoticed, such as a grant or an endorser that was taken out only on the machine. The same fix was not tried for them. A front must serve
while the ledger is down, and fronts share one token, so whoever broke into one could declare the others' settings replaced. A ledger replica must start before there is a directory to ask.
That has since been [fixed](o7d-a-power-that-was-taken-out-came-back.md).

## The attempt to break it

Trial accounts that had been replaced before the issuer's first start still came back. That was run, and is fixed as [O7e](o7e-trial-accounts-that-never-ran-came-back.md).
By reading, an issuer that starts with replaced `accounts` while the ledger has lost its directory and every front is down honours them, until a front gives the directory back.

The changed test now demands a refusal at every try and a reason in `tally status`, which is stricter. The outage test changed only how it mends its fault.

The loss of the directory was later run, and is fixed as [O7g](o7g-a-lost-directory-forgot-what-was-replaced.md).
