# U3: the issuer's next key tied uploads to accounts

Found by the independent review of `998b8ca`.

**How it showed.** The operator named the next run's key in one offer alone. The one upload that named that offer was then matched with the one account that asked for that run's token. The audit found nothing.

**Cause.** An offer may name fewer keys than it has runs, and a phone asks only for runs whose keys it has read. Nothing stopped a key from being named and then dropped.

**Fix.** A relay shows an offer only if it names, for each of its runs, the first key that any offer whose time has come has named. The audit reports a dropped key as `issuer-key-changed`. The ledger's planner takes from the log a key that its directory has lost, so an honest ledger never drops one.

**Test.** `tagging::an_issuer_key_that_one_offer_names_cannot_be_kept_from_later_phones` in `attacks`, and `an_issuer_key_may_come_late_but_may_not_be_left_out_again` in `audit`.

**Cost.** Once an offer has needed tokens, one for the same run that needs none is refused by relays, and fails the audit. The operator can still stop a relay's service just after the marked offer, in plain sight.

## The attempt to break it
By reading only: offers that begin later, a key that is left out of tomorrow's offer, and a ledger that loses its directory. Nothing was found. The planner's test only gained a case.
