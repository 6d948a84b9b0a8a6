# CN3, CN9: an unverified address earned a role, and a service was refused for one that it lacked

**Found by** an independent test of `0a02a54c`.

**It showed** with `groups_claim = "email"` and another `name_claim`: a token with somebody else's address, marked as unverified, got that person's role and logged a job. With `name_claim = "email"`, a service's token that had no address but had the mark got 401.

**Cause.** `email_verified` was looked at if the setting `name_claim` was `email`, whichever claims the name and the role really came from. Only `false` and `"false"` counted as a no.

**Fix.** Each claim that is used is checked against its own mark, so `phone_number` is too. Any mark but a plain yes is a no. A token with no mark is still taken, since some providers never send one.

**Tests.** `an_unverified_claim_gives_neither_a_role_nor_a_name` and `a_service_needs_no_address`.

**Cost.** Whoever had a role by an unverified address loses it.
