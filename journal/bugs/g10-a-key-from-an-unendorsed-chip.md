# G10: a key that an unendorsed chip quoted first was never offered

Found by the independent review of `998b8ca`.

**How it showed.** The replica that the ledger asked first had a chip whose endorsements had ended. Phones had no offer for two days, even after another replica had quoted the same keys.

**Cause.** The ledger ignored another quote of the same terms, and the planner logged and looked at only a key's first entry.

**Fix.** If a quote's chip is not endorsed for the key's day, the ledger asks all the group's replicas for another. The planner logs it if no entry of that key has an endorsed chip, and an offer names the first that has.

**Test.** `a_key_is_offered_once_a_replica_on_an_endorsed_chip_has_quoted_it` in `ledger`.

**Cost.** A key may have a second entry.

## The attempt to break it

By reading the planner only. It logs a key again only while no entry of it has an endorsed chip, so quotes cannot fill the log. Asking the other replicas was not tried.
