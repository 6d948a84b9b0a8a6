# RR1: reads that failed for two seconds lost an hour that every disk had

**Found by** an independent test of `7b0cf15e`.

**How it showed.** Three nodes restarted while reads of their batches gave `EIO`. The disks then worked again, and the hour was logged as lost, and its files deleted.

**Cause.** A store reads a segment's files once after a start. It took a block that it could not read for one that holds no record, and said `absent` from then on. A test even demanded that: it expected a list without the batch.

**Fix.** The index remembers each block whose read failed. A list, or an answer of `absent`, needs a `Whole` index, which only a completed read of all of them gives. Each such request tries them again.
Batches that were read are still served, puts go on, and the node copies what it cannot read from its peers.

A block whose write failed can stay unreadable on ext4 ([K10](k10-a-block-that-could-not-be-read.md)). So a store now cuts a failed write off its file, if it can.

| Considered | Why not |
|---|---|
| Fail the whole segment until all is read | One bad sector would cost all of its batches, and its puts |
| Give a block up after some minutes | A clock cannot tell a bad sector from a long outage of shared storage |

**Cost.** A sector that stays bad makes its store silent about the rest of that segment, until the segment is spent. A peer that restarts meanwhile is not ready.
After a power cut the seal needs every store's list, so it waits until an operator overwrites the block or declares the machine lost. With no unread block, a miss takes two more uncontended locks.

**Tests.** `batches_that_could_not_be_read_at_the_start_are_found_…` listed one batch of six without the fix. `an_unreadable_block_costs_only_its_batch_and_is_never_taken_…` replaces the test that demanded the bug, and got `None`.
