# E7: an unendorsed build could dictate numbers that carry a genuine quote

Found by the independent review of `998b8ca`.

**How it showed.** By reading. The coordinator takes each key's partial aggregate from whichever build holds that key. So an operator who offered a key of his own build
could have any counts summed, and readers checked only the coordinator's build.

**Cause.** The quote named the summed keys only by a digest, and nobody looked at their builds. An enclave cannot judge that itself, since the endorsers can be replaced.

**Fix.** The quoted terms list the builds that hold the summed keys, and every reader demands endorsements for them all. That needs no copy of the log, so it also holds for
`tally release get` and `tally console`. An honest host does not have such a release charged.

**Test.** The forgery `own-partial` in `a25_a_forged_release_spends_the_budget_and_nobody_is_shown_its_numbers`. It makes the quote that a genuine coordinator would, and runs no dishonest build.

**Cost.** A release's quoted terms have 32 more bytes for each build.

## The attempt to break it

By reading only. The builds in the quote are those from which the enclave demands each partial, and every reader goes through one check of them. Nothing was found.
