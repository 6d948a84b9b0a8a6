# O7s: a gateway key that was never offered passed for the newest

Found by an independent tester, in the attempt to break [O7r](o7r-an-old-file-offered-a-retired-gateway-key.md), whose fix made it worse.

**How it showed.** A change of the gateway's key reached only one follower of the ledger, and was begun again with another key. Days later that follower came to lead, and offered the abandoned key, which no front had any more.
Encapsulated uploads failed, and went on failing after its file had been put right.

**Cause.** O7r's fix ordered keys by when each was first offered. So it took the abandoned key for a new one, and from then on the right key for one that had been replaced.

**Fix.** `tally gateway offer` also writes `gateway_replaces`, which lists the earlier keys of the fronts and of the log. A leader offers its own key only if that list has the log's newest. Otherwise its file is the older, and it keeps the log's.
A file without the list, such as the first, is judged by the log's order as before.

**Test.** `a_gateway_key_that_was_abandoned_before_it_was_offered_does_not_pass_for_the_newest`, in the ledger's tests of its plan. It fails without the fix. The tester's own scenario was run again, and held.

**Cost.** `ledger.toml` has one more setting, which `tally machine update` copies. If `tally gateway offer` is run from an old copy of the operator's folder while the ledger is down, it must be run again.

## The attempt to break it

An independent tester played the first story again, and it held. But the fix had caused [O7t](o7t-an-old-folder-offered-a-replaced-key.md). By reading, and not reproduced, a deployment's very first key has no list either, so the fault may remain if that one is abandoned before it is offered.
