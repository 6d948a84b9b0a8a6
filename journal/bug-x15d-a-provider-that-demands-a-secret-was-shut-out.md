# X15d: a provider that demands a client secret could no longer be used

**How it showed.** By reading. [X15c's fix](bug-x15c-many-strangers-filled-the-queue-for-sign-in.md) removed `client_secret`, so a company whose provider has no public clients could sign nobody in.

**Cause.** The browser redeemed the code, and a browser can keep no secret.

**Fix.** With `implicit_flow = true` in `[oidc]`, the console asks the provider for the ID token directly, so there is no code to redeem and no queue. The page checks the state and the nonce, and the front checks the token as it does any other.

**Test.** `tools/browser/implicit-flow.test.js`, which the test in `company` runs against a provider whose client has a secret. It signs a person in, and refuses tokens with another state, another nonce, no nonce or a stranger's signature.
It was not run without the fix, where a front does not know the setting. No hosted provider was tried.

**Cost.** The token passes through the page's address. The page removes it at once, but the browser's history may keep it until after it has expired. So the code flow stays the default.
A provider that allows neither a public client nor the implicit flow worked before X15c's fix, and now needs a broker in between.
