# CN8: good tokens were refused over how their keys were published

**Found by** an independent test of `0a02a54c`.

**It showed** as 401 for up to a minute after a provider replaced a key and kept its id, for good if two keys shared an id, and for good if a modulus had a leading zero.

**Cause.** Keys were kept by their ids, and fetched again only for an unknown id. The modulus was passed on as it was written.

**Fix.** Every key with the id is tried, and the keys are fetched again if none fits the signature. A modulus loses its leading zeros and its padding. `ES512` and the algorithm name `Ed25519` are still refused, since the library has neither.

**Test.** Two in `tools/browser/oidc.test.js`, with a real provider.

**Cost.** A token with a bad signature waits up to a second for its refusal.
