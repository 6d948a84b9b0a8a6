# PH30. Two accounts on one device still send the same token request (PH8 is only partly fixed; plain use)

Found by an independent test of `2b38ab9c`.

**Promise:** N44; protocol.md, "two accounts on one device never send the same one".

Alice fetches a token, and opts out (or the app is reinstalled). Bob, who has had this run's token on his own phone, signs in on hers. The honest issuer answers his new request with 409. The phone then sends **Alice's exact request with Bob's credential**, which links the two accounts. Both cases show. Any account that is active on another device meets this.

By reading: an issuer can say 409 to anyone, to list every account of a device. And a vault from 0a02a54c keeps its `run: None` secret for ever, so every account on it that meets a 409 (as after an opt-out) can send the same request, in any later run.

**Cause:** `take_tokens` (client/phone/src/issuing.rs) tries all of `vault.secrets_for(run)`. Nothing ties a secret to an account.

**0a02a54c:** has it, as PH8. **Control** (Bob has had no token): passes.

## The fix, for apps that name the account
The SDK's core never sees a credential, and an issuer may lie, so only the app can say who is signed in. With `nameAccount`, a request follows from the secret and that name. Alice's secret then gives Bob a request that nobody can link to hers.

**Test.** `ph30_` in `phone`.

**Cost, and what is left.** A token that was fetched before the app named its account cannot be recovered after a reinstall. The issuer can still count a device's secrets. An app that names no account is as it was.

The rest was fixed by [a hint in the 409](../a-hint-in-place-of-trials.md).
