# Z1b: a second commit before each receipt hid a planted bug from its workload

**How it showed.** A run of the planted bugs at `0e77e194` found it. With `receipt-before-fsync` planted, the workload `group-power-cuts` broke no promise.

**Cause.** By reading. That bug acknowledges a write just before its own sync. Since [K2l](bug-k2l-a-shut-out-copy-speaks-through-the-fourth-witness.md), a receipt waits for a second commit after the upload's, and the log's writer takes that up only when the first has been synced.
So the upload is on disk by the time of its receipt, even with the bug.

**Fix.** The workload is unchanged. It now answers for a new planted bug, `receipts-from-an-unsynced-log`, which never syncs the log, so that it still shows that a receipt without a disk is noticed.
`receipt-before-fsync` is left to the simulator's replicas, which its header already named, and which acknowledge after one commit.

**Test.** Both were applied by hand. The workload broke `releases-arrive` in two of four releases, and the simulator's seed 11 lacked an acknowledged note.

**Cost.** No workload shows the narrower bug any more.
