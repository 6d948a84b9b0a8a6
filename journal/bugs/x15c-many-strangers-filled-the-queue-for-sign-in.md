# X15c: strangers at many addresses could fill the queue for signing in

**How it showed.** Two thousand made-up codes, each from its own address, outlasted a person's 20 s in the queue of `/api/sign-in/token`. So did one stranger who shared the person's address.

**Cause.** The front redeemed codes for anyone, and only the provider can tell a made-up code from a real one. [No order of service](x15b-one-stranger-filled-the-queue-for-sign-in.md) could help.

**Fix.** The browser redeems its code at the provider, as a public client with PKCE, and the front only checks the ID token's signature. The route and its queue are gone, and no front asks for a caller's address any more.
The console's content security policy allows requests to one more origin, that of the provider's token endpoint. `tally console` still allows none.

**Test.** "strangers with thousands of made-up codes get no place ahead of a person", in `tools/browser/oidc.test.js`, which the test in `company` runs with Chromium and a real provider.
A person signs in while strangers at the same address send 2,000 codes, and the provider must be asked about the person's code alone.
It replaces the three tests of the queue. They demanded that a person get a turn among 2,000 strangers' calls to the provider, and this demands that there be no such call.
Against a build from before the fix it failed, with 2,001 calls to the provider.

**Cost.** `client_secret` is gone. The provider must accept a public client, and cross-origin requests from the console. One that demands a secret needs [the implicit flow](x15d-a-provider-that-demands-a-secret-was-shut-out.md).
The provider's access token now reaches the page, which drops it. The front no longer logs each sign-in, though it still logs who created each job.
Strangers can still flood the provider itself, which is for the provider to withstand.

## The attempt to break it

The loss of providers that demand a secret was a new bug, which is X15d.
A second reader ran the browser test against the old build, and found it as strict as the three that it replaced: they let strangers take turns at the provider, and it allows them none.
By reading, `tally console` still names no provider, and serves its own pages with the policy that allows no other origin, so a lying front gains nothing there.
