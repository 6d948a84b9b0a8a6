# K2c: two running copies of a group can release a short hour

This bug is open.

**How it shows.** A copy of a group cold-starts while the group itself still has a quorum, and both are sent uploads. The first hours are reported lost. A later one is released by whichever copy closes it first,
without the uploads that the other saved. This was shown on the state machine, and not on real processes.

**Cause.** A generation that has been doubted once is taken to have ended, so each copy takes [the register](bug-k2-a-rollback-went-unseen.md) back from the other without further doubt.

**Test.** `known_issue_k2c_a_slot_that_two_running_twins_share_is_not_released_short`, in `aggregator-host`.

**A design, not yet tried.** The ledger orders generations, since each logs its first watermark before it does anything else. A generation that reads a later one's, which it does not account for, should count and close nothing more,
and should never replace a later generation's watermark at a witness. The later one has then judged every receipt of the earlier. Two things need care. A group that has stopped like this must cold-start again if the copy has
gone, and the attacks on clones need both copies to go on, so that they still reach the enclave's own defences.

## The attempt to break it

There is no fix to attack yet.
