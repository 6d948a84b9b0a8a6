# O2d: an offer that is logged by hand stops later ones, if a release begins with it

This is what [O2c](o2c-a-needless-reader-stopped-offers.md) left.

**How it showed.** The quorum of endorsers has always been three. An offer is logged by hand for a build with two endorsements, and a weekly release begins with it. No later day is offered until that release has ended. Nothing is lost.

**Cause.** A build that may have to coordinate a release is a reader of that release's later keys, and phones refuse a key with a reader that lacks their quorum.

**Why the planner cannot fix it.** If a release begins with the offer that was logged by hand, its build may be the only one that can coordinate, and offers still stop. The planner has no safe way out. The log is then the same,
entry for entry, as that of a deployment whose app heeded two endorsers for a while, and whose phones did upload under that offer. The ledger is never told what an app heeds.
To leave the build out there would lose saved uploads, which was O2b, and to keep it only delays new ones.

## A second reading

By reading only. The argument holds. Later offers could go on without that release's job, but phones would then upload warnings that the job never counts, where now they keep them.

## The fix
The argument overlooked that the entry can be kept out. The ledger now refuses an offer by hand for a build that two of the configured endorsers vouch for, but not their quorum.

Two other ways were weighed. To drop the build once its slots have closed empty leaves the release with no coordinator, since enclaves sum empty keys too. To close such a key as unused afterwards would lose the release if any phone had been quicker.

**Test.** `o2d_` in `ledger`. **Cost.** To offer such a build, lower the quorum first.

**What is left.** A log that has such an offer already waits as before. So does one whose build really served, and then lost its quorum (O2), which `known_issue_o2_` shows. There the stop is the endorsers' veto, and only dropping the release's saved uploads would end it.
