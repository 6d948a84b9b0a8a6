# X15d: a provider that demands a client secret could no longer be used

**How it showed.** By reading. [X15c's fix](x15c-many-strangers-filled-the-queue-for-sign-in.md) removed `client_secret`, so a company whose provider has no public clients could sign nobody in.

**Cause.** The browser redeemed the code, and a browser can keep no secret.

**Fix.** With `implicit_flow = true` in `[oidc]`, the console asks the provider for the ID token directly, so there is no code to redeem and no queue. The page checks the state and the nonce, and the front checks the token as it does any other.

**Test.** `tools/browser/implicit-flow.test.js`, which the test in `company` runs against a provider whose client has a secret. It signs a person in, and refuses tokens with another state, another nonce, no nonce or a stranger's signature.
With the console's scripts as they were before the fix, and a front that knows the setting, both of its cases failed: the page tried to redeem a code, and took no notice of a token in its address. No hosted provider was tried.

**Cost.** The token passes through the page's address. The page removes it at once, but the browser's history may keep it until after it has expired. So the code flow stays the default.
A provider that allows neither a public client nor the implicit flow worked before X15c's fix, and now needs a broker in between.

## The attempt to break it

The test in `company` was run again, and passed. The rest was by reading, and found nothing. The front's setting chooses the flow, and the answer does not, so a token in the address signs nobody in where the code flow is used.
An attempt is deleted before its answer is checked, so it cannot be used twice, and the address is cleared before any check can fail. The page trusts the token's claims only for the nonce, until the front has checked its signature.
The page does not compare an `iss` that is missing from the answer, but the front checks the token's own. Whoever reads the token from a browser's history can use it until it expires, as the cost above says.
