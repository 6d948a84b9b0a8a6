# O2d: an offer that is logged by hand stops later ones, if a release begins with it

This bug is open, and is what [O2c](bug-o2c-a-needless-reader-stopped-offers.md) leaves.

**How it showed.** The quorum of endorsers has always been three. An offer is logged by hand for a build with two endorsements, and a weekly release begins with it. No later day is offered until that release has ended. Nothing is lost.

**Cause.** A build that may have to coordinate a release is a reader of that release's later keys, and phones refuse a key with a reader that lacks their quorum.

**Why it is not fixed.** If a release begins with the offer that was logged by hand, its build may be the only one that can coordinate, and offers still stop. The planner has no safe way out. The log is then the same,
entry for entry, as that of a deployment whose app heeded two endorsers for a while, and whose phones did upload under that offer. The ledger is never told what an app heeds.
To leave the build out there would lose saved uploads, which was O2b, and to keep it only delays new ones.

**Test.** `known_issue_o2d_an_offer_that_no_phone_accepted_holds_up_no_later_one_though_a_release_begins_with_it`, in `ledger`, is expected to fail.

## A second reading

By reading only. The argument holds. Later offers could go on without that release's job, but phones would then upload warnings that the job never counts, where now they keep them.
