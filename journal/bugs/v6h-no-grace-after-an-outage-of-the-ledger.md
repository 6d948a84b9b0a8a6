# V6h: after an outage of the ledger, phones that had just sealed got two seconds of grace

**How it showed.** The ledger was down for three hours. As it returned, the fronts were cut off from the group for 16 s. All 20 phones that sealed in that time were told `closed` when they retried. No acknowledged upload was lost.
Found by an independent tester of replication and failover.

**Cause.** Phones seal for the slot of the witnessed time, which stood still. When it leapt, the group counted the leap as service since that slot's end, although for phones the slot had only just ended.

**Fix.** Once witnessed time has stood still for ten minutes by the host's clock, whatever the reason, that is a break in service. So the leap counts for nothing, and the slot has its hour afterwards.
A shorter standstill leaves phones at least 49 minutes, and they retry within 15. The size of a leap is not judged, since tests and demonstrations move the clock by hours.

**Test.** `slots::a_slot_has_its_grace_after_a_long_outage_of_the_ledger`, in `accidents`, failed without the fix. It shortens the ten minutes with the host's new setting `standstill_after_ms`, as must any run whose clock is fast.

**Cost.** After an outage of the ledger or the witnesses of over eleven minutes, the releases that fell due in it come up to an hour later than they did.

## The attempt to break it

An independent tester found that replicas which keep restarting never notice the standstill. That is [V6j](v6j-restarts-hide-a-standstill.md), which [probes](../probes.md) have since fixed. They replaced this fix too.
