# PH70: after the upgrade, an opt-out or a reinstall cost a phone its token

**Found** by an independent test of `3ccdce16`, of which it is a regression. A phone had its token from the issuer and the SDK of `0a02a54c`. After both were upgraded, an opt-out and an opt-in left it with none for up to 31 days.

**Cause.** A phone sends only [the request that a 409's hint names](../a-hint-in-place-of-trials.md). The earlier issuer's register holds a hash under the run's own secret, from which the signing key follows too. So no hint can name such a request.

**What we had got wrong.** We thought that to try old secrets with no hint would give every issuer the device's accounts again. But the secret in question is not an account's. The SDK of `0a02a54c` had one for the whole device, and sent its request for every account.

**Fix.** If a hint names nothing, the phone sends the request of that one secret. When it first uses the vault, it notes the last run whose key the earlier SDK can have known, and it never tries this for a later one.

| Option, reckoned | Why not |
|---|---|
| Try that secret for every run | An issuer that lies could link a device's accounts for ever, named or not |
| Try it until the vault holds a newer secret | An issuer could refuse tokens until those had expired |

**Tests.** `ph70_` in `phone`: two that failed before the fix. One of them sees the secret tried in two runs, and not in the third.

**Cost.** The vault has format 3. For those two runs, accounts that are refused on one device send the same request, as they did with `0a02a54c`. A second device makes one more request for each try.

## What an independent test of this found (PH80)
The limit was only in the vault. A vault that keeps nothing, as on Android without Play services, got the old secret from the state again, with a limit from that day. On day 35, two named accounts sent one request.
The state now notes the limit too, when it is first opened, and the lesser holds. `ph80_` in `phone` failed before that.

## What is left (PH70b)
An app that is updated before the issuer, against the upgrade's order, draws a secret for each request, and no hint names those either. After a reinstall, it gets a 409 that names nothing, with one such secret in its vault.
It sees just the same if another account made that secret, and this one has its token on another device. It must send the request in the first case, and must not in the second (PH30). `known_issue_ph70b_` shows it.
