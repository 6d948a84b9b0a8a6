# CN11: nobody could sign in if the provider offered only TLS 1.2

**Found by** an independent test of `0a02a54c`.

**It showed** as 503 `provider_unavailable` for every token.

**Cause.** `rustls` was built without TLS 1.2. The issuer's client for the account service had the same limit.

**Fix.** The front and the issuer build it in. Tally's own servers, phones and enclaves name TLS 1.3, and offer nothing else.

**Test.** The provider in `tools/browser/implicit-flow.test.js` offers only TLS 1.2.

**Cost.** More code in `tally`.
