# T1: after a long stall the keyring was too large to pass on

Found by the independent review of `998b8ca`.

**How it showed.** A group could not commit tomorrow's key for four hours. Its leader's keyring went from 3 kB to 9 MB, more than a peer takes, and the group stayed down for good.

**Cause.** Every request for a key that was not committed drew a new one, and the ledger asks every two seconds.

**Fix.** A host remembers the key that it drew for each pair of slots and readers, and proposes that one again. It forgets it once the group has taken it, and at a cold start,
after which the group may have lost what the key counted. At most 64 can wait.

**Test.** `asking_again_for_a_key_that_cannot_be_committed_draws_no_other` in `accidents`.

**Cost.** None.

## The attempt to break it

By reading only. A key that waits is never proposed to a later generation. Each restart draws one more for each set of terms. Nothing was found.
