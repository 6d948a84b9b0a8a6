# O2: replacing an endorser after an upgrade left a release with no coordinator

Found by the independent review of `998b8ca`.

**How it showed.** A weekly release spanned an upgrade, and the ledger's quorum of endorsers was raised before the week ended. The release answered 409
for good, with 35 saved uploads in it, and the old group never finished draining.

**Cause.** The planner leaves a build out of new keys' readers if phones cannot have sent anything to it. It judged that by today's endorsers and quorum,
so it dropped an old build to which phones had sent for days. The release then had keys that only the old build may read, and keys that only the new one may.

**Fix.** The planner no longer asks today's endorsers about the past. Phones count only the endorsements that an offer names, so a build is left out only if
its offer named too few for it, whoever signed them: fewer than the deployment's first quorum, and fewer than today's.

**Test.** `a_release_that_spans_an_upgrade_keeps_its_coordinator_when_an_endorser_is_replaced` in `ledger`, for a raised quorum and for a dropped endorser.
The planted bug is `past-readers-judged-by-todays-endorsers`.

**Cost.** If the old build lacks the new quorum, offers stop until it has it. `docs/endorsing.md` now has the new endorser sign for it first.

## The attempt to break it

The test's deployment had no first endorsers, so it never exercised the first quorum. With a first quorum of three, the bug was still there: see [O2b](o2b-no-coordinator-after-a-lower-quorum.md).
Retired jobs and retired builds were considered by reading, and strand no release.
