# V6j: restarts hide a standstill of witnessed time

**Fixed by [probes](../probes.md)**, and not in the way that is sketched below.

**How it showed.** The ledger was down for three hours, and meanwhile the aggregators restarted in turn, each sooner than it could notice the standstill. Twenty phones whose first try failed just as the ledger returned were told `closed`, as in [V6h](v6h-no-grace-after-an-outage-of-the-ledger.md). No acknowledged upload was lost.
With the usual settings, every replica that leads must restart at least every eleven minutes throughout the outage. Found by an independent tester, in an attempt to break the fix of V6h.

**Cause.** For how long witnessed time has stood still is known only to each process.

**What would fix it.** The leader could record that length in the replicated state, as it does [the deficit](v6e-a-restart-hid-an-outage.md). Time stands still for five minutes at a stretch in any idle deployment, so healthy groups would commit those records too. This has not been tried.

**Test.** `slots::a_slot_has_its_grace_after_an_outage_of_the_ledger_although_its_replicas_keep_restarting`, in `accidents`. It replaces a test of the watch alone, which went with the watch.
