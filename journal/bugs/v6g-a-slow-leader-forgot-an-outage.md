# V6g: a leader that was slow to begin forgot the outage before it

**How it showed.** A group's replicas were cut off from each other for six hours. Two were joined again, and their first syncs took 3.5 s. The outage's slots closed at once, and all 20 phones that had waited were told `closed`.
Found by an independent tester of replication and failover.

**Cause.** Without a quorum no outage can be recorded, so the next leader must do it. That leader looked back only three seconds from its first commit. Heartbeats, which need no disk, had ended the outage before that.

**Fix.** A replica keeps an outage until it has itself, as leader, had it recorded. A new leader also does that before it calls the ledger, which may be slow to answer.

**Test.** `slots::a_slot_keeps_its_grace_although_the_leader_after_an_outage_is_slow_to_begin`, in `accidents`, failed without the fix. No test tells the earlier look from the one after the ledger's answer.

**Cost.** A replica that saw an outage as a follower reports it again when it first leads. That logs a watermark, and the few minutes since the last checkpoint do not count as grace.

## The attempt to break it

An independent tester played the first script again, and also hung the syncs of both followers for two minutes. All 20 waiting phones were saved each time.
