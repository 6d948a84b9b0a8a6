# G15: the auditor called a hidden offer a failed attempt

Found by the independent review of `998b8ca`.

**How it showed.** A key was logged before its chip and again after it. Phones accepted the second entry and uploaded, and the audit said only `bad-key` and
`bad-entry`.

**Cause.** The audit repeated a phone's checks on the first copy of the key's entry, and a phone can be shown any.

**Fix.** The chip need only come before the last copy that precedes the offer.

**Tests.** `an_offer_of_a_key_that_was_logged_before_its_chip_and_again_after_it_is_audited_as_hidden` in `ledger`.

**Cost.** None.

## The attempt to break it

By reading: a copy of the key that follows the offer is not counted, as no phone could be shown it in time. Nothing was found.
