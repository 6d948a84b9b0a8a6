# O2c: an offer that no phone had accepted stopped all later ones

**How it showed.** The quorum of endorsers was three. In the middle of a weekly release, an offer was logged by hand for a build with two endorsements. No later day was offered
until the week was over.

**Cause.** Since [O2b](o2b-no-coordinator-after-a-lower-quorum.md), every build that held a key in a release, with two endorsements, was a reader of its later keys. Phones refuse a key
with a reader that lacks their quorum. But a release needs only its coordinator to be a reader, and that must be able to read the earlier keys too.

**Fix.** A build that lacks today's quorum is left out of the readers once it can coordinate none of the releases that the day touches. That is certain when a key that it may not read
has a frozen slot in the release. The rule does not guess what phones accepted, so it takes no release's coordinator away.

**Tests.** `an_offer_that_no_phone_accepted_holds_up_no_later_one_under_a_quorum_of_three` in `ledger`, which now also logs the close of the release's first hour, as a group would have done.
`a_build_stays_a_reader_while_the_keys_that_it_may_not_read_could_all_turn_out_unused` shows that the rule goes no further.

**Cost.** None. If the release's first slot has not closed yet, offers wait until it has.

What is left is [O2d](o2d-an-offer-logged-by-hand-stops-later-ones.md).

## The attempt to break it

By reading only. `may_coordinate` takes the same keys as a release's standing does, and leaves a build out only for a key that is sure to be summed, so no release loses its coordinator.
The test's added close is needed: without it offers still wait, as the cost above says.
