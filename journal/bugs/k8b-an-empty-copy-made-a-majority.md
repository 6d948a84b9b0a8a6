# K8b: an empty copy of the register counted towards the issuer's majority

The fix of [K8f](k8f-the-issuer-waits-for-a-dropped-replica.md) has since replaced the mechanism that is described here.

**How it showed.** In the check of the promises, one of the ledger's replicas was down while an account was served. The issuer and one other replica then lost their disks, and the third booted last. The account got a second token, and uploaded twice in a day.

**Cause.** An issuer that started read any majority of the copies. An emptied one and one that had missed the line made a majority, and nothing was ever taken from the third.

**Fix.** A replica counts towards that majority only if an issuer has filled it since the replica's process started. It remembers that in memory alone, so an old disk cannot claim it. Without such a majority, the issuer waits for every replica.

**Test.** `issuing::an_issuer_that_loses_its_disk_with_one_of_the_ledgers_waits_for_the_last_copy` in `commands`. It fails if every replica counts, which is the planted bug `issuer-trusts-restarted-copies`. The scenario that first showed the bug now holds.

**Cost.** `/v1/registers` has one more field and one more method. If the issuer restarts together with most of the ledger, it signs nothing until every replica is back, replaced or declared lost. So does the first start of a deployment.

## The attempt to break it
An independent review read the code and ran nothing. It found no way to a second token by crashes and by the loss of the issuer's disk with a minority of the ledger's.
Any majority of filled replicas includes one of those that synced an answered line, and that one has either run on since or been refilled by an issuer that had the line.

It tried a replica that restarts empty between its last page and the mark (it checks the lengths itself), or between listing its files and giving them (it is then not counted);
an issuer that crashes while it catches up or fills; a late mark from an earlier issuer; a copy that is damaged under a running replica; failed syncs; the dropping of old runs; and a replaced machine. The number of replicas cannot change.

It noted three limits, none of which was reproduced:

- The mark is in memory, so a replica that is resumed from a snapshot of its machine's *memory* claims to be filled with an old copy. If the issuer's disk is lost before it refills that one, and another replica missed the line, the account is forgotten.
- If the issuer has lost its disk, the replica that it waits for may hold the last copy. Replacing that machine ends the wait and loses those lines, so bring it back if at all possible.
- A replica finds damage only when it opens its files. If a starting issuer needs a page that has gone bad since, and has no filled majority without that replica, it waits until the replica is restarted, and its log does not say which.
