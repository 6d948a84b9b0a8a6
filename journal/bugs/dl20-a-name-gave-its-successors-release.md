# DL20: a name gave its successor's release

**Found** by a reading of `0a02a54c`.

**It showed** where a retired job and its successor each had a release of the same hours, as when the ledger makes no offer around their start. By name, the API gave the newer job's, even if phones had answered only the other.

**Cause.** The list and the look-up each had a rule of their own.

**Fix.** A name gives the release for which phones were asked. If they were asked for both, either would be only a part, so the request is refused with both ids.

**Test.** `a_name_gives_the_release_that_phones_were_asked_for_or_else_names_both_jobs`. **Cost:** none.
