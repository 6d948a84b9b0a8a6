# V4c: a leader that alone could not reach another group kept leading, and its releases never came

**How it showed.** With two groups, one's leader was cut off from the other. Its followers reached everything. It still led 18 hours later, and about half of the releases were overdue.
Found by an independent tester of replication and failover.

**Cause.** The fix of [V4](v4-a-leader-that-could-not-work.md) did not make releasing one of a leader's duties.

**Fix.** A leader passes the lead on once some release has failed for ten seconds, whatever the reason, such as a lack of room for a sort. It does not do so in the middle of another release's sort.

**Test.** `releases::a_leader_that_alone_cannot_reach_another_group_makes_way_for_one_that_can`, in `attacks`, failed without the fix.

**Cost.** While no replica can make some release, as when another group is down, the lead goes round, at gaps that grow to five minutes. Each turn delays commands for a moment.

## The attempt to break it

Under load, an independent tester cut one, and then two, of a group's replicas off from the other group, and also cut the groups apart while leaders were killed, paused and wiped. Every total was right.
With two replicas cut off, the releases took 144 s. The attempt found [V4d](v4d-a-leader-tried-every-large-release-first.md).
