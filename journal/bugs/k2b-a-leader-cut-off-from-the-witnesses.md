# K2b: a leader that was cut off from the witnesses stopped its group

**How it showed.** After a cold start the leader could reach only two witnesses, and both followers could reach all four. No upload got a receipt in the two minutes that the test waited.
By reading, a leader that reached fewer than two would also have held every slot open for 24 hours, although its followers gave receipts.

**Cause.** Only the leader finishes the takeover of [the register](k2-a-rollback-went-unseen.md), and only it decides whether the group is in service. It followed the ledger well, so nothing made it give up the lead.

**Fix.** Keeping the watermark is one of [the leader's duties](v4-a-leader-that-could-not-work.md). After ten seconds of failure it passes the lead on.

**Test.** `f13_a_leader_that_cannot_reach_the_witnesses_makes_way_for_one_that_can`, in `accidents`.

**Cost.** While no replica can reach the witnesses, the lead moves round, ever more slowly.

## The attempt to break it

A second review attacked it by reading, and ran nothing. The duty runs only on a leader, a handover decides nothing about the register, and handovers slow down while every replica is cut off. It found no fault.
