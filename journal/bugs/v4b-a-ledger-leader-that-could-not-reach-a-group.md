# V4b: a leader of the ledger that alone could not reach a group kept leading

Found by an independent tester of the servers.

**How it showed.** Only the calls from the ledger's leader to the aggregators were cut. It got no key, so no offer was logged after tomorrow's, and from then on no phone could upload. Killing that one machine ended it.

**Cause.** [V4](v4-a-leader-that-could-not-work.md)'s fix left out this duty.

**Fix.** A leader passes the lead on once no replica of some group has answered its requests for keys for ten seconds. Since [V4e](v4e-a-refusal-passed-for-the-groups-answer.md), a 503 is no answer.

A group that is really down is silent to every replica, and each new leader begins its minute's wait for that group's key afresh. So a replica that has found a group silent, and leads again within five minutes, keeps the lead until they are over.
The lead therefore goes round once, and then rests long enough for the other groups to be offered.

**Test.** `a_leader_that_alone_cannot_reach_a_group_passes_the_lead_on`, in the ledger's `cluster`. It fails without the fix. The tester's own scenario was run again, and held.

**Cost.** While a group is down, the ledger's lead goes round once in about five minutes, and each turn delays appends for a moment. An offer that waits for that group can come about a minute later than it did.
If the calls time out and are not refused, the lead passes after about 20 s.

## The attempt to break it

An independent tester made it on real processes, under load. A leader that was cut off from the group passed the lead on after 18 s. With one of two groups really down, the lead went round once in 32 s and then rested,
and the other group still took uploads two days later. But a leader that reached just one aggregator kept the lead, which became [V4e](v4e-a-refusal-passed-for-the-groups-answer.md).
