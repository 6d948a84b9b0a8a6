# O7q: a power that a node gained was shown as revoked

**How it showed.** A front started with seven powers that `tally init` had not given it. `tally audit entries` then said seven times that something "is revoked", though nothing was.

**Cause.** [O7o's fix](o7o-a-lost-directory-forgot-later-powers.md) logs a marker in the form of a revocation, and nothing in a marker said what it was.

**Fix.** Every marker starts with the six bytes `gained`, as `docs/protocol.md` now says. The command says that a node gained a power, and names it by the id that its revocation would have.

**Test.** `mishaps::a_later_grant_that_was_taken_out_while_the_directory_was_lost_stays_out`, in `commands`, now also reads the list. It failed as above without the fix.

**Cost.** A power's id has 128 bits of keyed hash, and a node's markers share 48 bits. The entry's encoding is unchanged, so in JSON its variant is still named `revoked`.

## The attempt to break it

Its test was run again. The rest was by reading, and found no fault. A marker gives back exactly the id that it was made from, and only `tally audit entries` puts a revocation into words.
A true revocation looks like a marker once in 2^48, and even then it holds, since the checks look it up by its id. A raised quorum is still shown as a revocation, as `docs/operations.md` says.
