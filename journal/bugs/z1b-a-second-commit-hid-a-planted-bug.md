# Z1b: a second commit before each receipt hid a planted bug from its workload

**How it showed.** A run of the planted bugs at `0e77e194` found it. With `receipt-before-fsync` planted, the workload `group-power-cuts` broke no promise.

**Cause.** By reading. That bug acknowledges a write just before its own sync. Since [K2l](k2l-a-shut-out-copy-speaks-through-the-fourth-witness.md), a receipt waits for a second commit after the upload's, and the log's writer takes that up only when the first has been synced.
So the upload is almost always on disk by the time of its receipt, even with the bug.

**Fix.** The workload is unchanged. It now answers for `receipt-one-sync-early`, which is the same bug together with a receipt that does not wait for the second commit.
`receipt-before-fsync` itself is left to the simulator's replicas, which its header already named, and which acknowledge after one commit. A first replacement, a log that is never synced, was found too coarse by a second reader, who proposed this one.

**Test.** Each was applied by hand. With both halves the workload broke `releases-arrive` in two of four releases, and with either half alone it broke nothing. The simulator's seed 11 lacked an acknowledged note.

**Cost.** None.
