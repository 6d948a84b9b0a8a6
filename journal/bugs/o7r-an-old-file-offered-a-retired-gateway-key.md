# O7r: a ledger replica with an old configuration offered a retired gateway key

Found by an independent tester of the operator's tools.

**How it showed.** The gateway's key was changed as the guide says. One replica of the ledger then ran with its earlier `ledger.toml`, and came to lead. It offered the retired key, which no front had.
Every phone that encapsulated its upload lost its day, and `tally status` passed. If the key had been changed because it was stolen, the stolen one was on offer again.

**Cause.** Offers named the key in the configuration of whichever replica led. Nothing compared it with the log, or with the fronts' keys.

**Fix.** The log orders the gateway's keys by when each was first offered. A leader whose own key has been replaced offers the newest instead. A front that lacks the key on offer reports a problem, so `tally status` fails and names it.

**Tests.** `a_leader_with_an_old_configuration_does_not_offer_a_gateway_key_that_was_replaced`, in the ledger's tests of its plan, and `the_status_names_a_front_that_lacks_the_gateway_key_on_offer`, in `commands`.
Both fail without the fix. The tester's own scenario was run again, and held.

**Cost.** A deployment cannot go back to an earlier key: it must add a new one. A configuration that names no key still turns the gateway off while that replica leads, since that is how an operator does so.

## The attempt to break it

An independent tester made it on real processes, under load. A replica with the file from before a change of key came to lead, and every encapsulated upload was saved.
But an old file that names a key which was never offered led to [O7s](o7s-an-abandoned-gateway-key-passed-for-the-newest.md).
