# AP55: a new role dropped the provider's keys

**Found** by an independent test of `63cddcec`. A role was added while the sign-in provider was down, and everyone who was signed in got `provider_unavailable`.

**Cause.** Any change to the sign-in's settings started afresh, with no keys.

**Fix.** The keys are kept, with their age, unless the issuer or its authorities change.

**Test.** "they work after a role has been added meanwhile, too", in `oidc.test.js`. **Cost:** none.
