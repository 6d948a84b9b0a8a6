# O3b: a silent front was taken to know of a retirement

**How it showed.** With the only front frozen, `tally build retire` said that no phone would seal an upload to the build after two minutes. A front that is cut off from
the operator and the ledger, but not from phones, goes on showing the old offer.

**Cause.** The fix of [O3](o3-a-retired-build-stayed-on-offer.md) waited only for the fronts and relays that answered.

**Fix.** The command waits for them all. If one stays silent it fails, names that one, and says that the retirement itself stands.

**Tests.** `a_build_that_is_retired_after_an_ordinary_upgrade_is_offered_no_more` in `commands`.

**Cost.** The command fails for as long as a front or a relay is down.

## The attempt to break it

A second review attacked it by reading, and ran nothing. A front or relay that is silent or behind now fails the command. One that answers with an empty log is passed, and has no offer to show. It found no fault.

The fix was later taken out, so that a silent node was passed over. The test then failed, since the command said that no upload would reach the build.
