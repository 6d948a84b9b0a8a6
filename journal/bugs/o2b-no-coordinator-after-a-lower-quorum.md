# O2b: a release could still be left with no coordinator, and was then pending for ever

**How it showed.** A deployment began with a quorum of three endorsers, went down to two, and raised it to three after an upgrade, as replacing an endorser demands. The old build was dropped from the readers,
as in [O2](o2-release-with-no-coordinator.md). And a release with no coordinator, which an offer that is logged by hand can also cause, answered "pending" for good.

**Cause.** The planner took the lower of the first quorum and today's for the fewest endorsements that phones ever accepted. Fronts and the ledger's backlog did not ask whether a ready release has a coordinator.

**Fix.** Two endorsements in an offer always keep a build as a reader. Fronts and the backlog call a release with no coordinator lost.

**Tests.** `a_release_that_spans_an_upgrade_keeps_its_coordinator_when_an_endorser_is_replaced` in `ledger` has this history too. `a_release_whose_keys_no_one_build_may_read_is_reported_lost` is in `attacks`.

**Cost.** [O2c](o2c-a-needless-reader-stopped-offers.md), which is described below. Groups still keep the counts of such a release.

## The attempt to break it

A second review attacked it by reading, and ran nothing. A release's keys are fixed once it is ready, so one that is called lost cannot gain a coordinator later.

It found one cost. Where the quorum has always been three, an offer that is logged by hand, for a build with two endorsements, now makes that build a reader. New keys then name a build that phones refuse. So no later day is offered until the releases that span that offer have ended, or a third endorser vouches for the build.
