# K8b: an empty copy of the register counted towards the issuer's majority

**How it showed.** In the check of the promises, one of the ledger's replicas was down while an account was served. The issuer and one other replica then lost their disks, and the third booted last. The account got a second token, and uploaded twice in a day.

**Cause.** An issuer that started read any majority of the copies. An emptied one and one that had missed the line made a majority, and nothing was ever taken from the third.

**Fix.** A replica counts towards that majority only if an issuer has filled it since the replica's process started. It remembers that in memory alone, so an old disk cannot claim it. Without such a majority, the issuer waits for every replica.

**Test.** `issuing::an_issuer_that_loses_its_disk_with_one_of_the_ledgers_waits_for_the_last_copy` in `commands`. It fails if every replica counts, which is the planted bug `issuer-trusts-restarted-copies`. The scenario that first showed the bug now holds.

**Cost.** `/v1/registers` has one more field and one more method. If the issuer restarts together with most of the ledger, it signs nothing until every replica is back or replaced. So does the first start of a deployment.

## The attempt to break it
Nobody but its author has attacked this fix.
