# RR1: reads that failed for two seconds lost an hour that every disk had

**Found by** an independent test of `7b0cf15e`.

**How it showed.** Three nodes restarted while reads of their batches gave `EIO`. The disks then worked again, and the hour was logged as lost, and its files deleted.

**Cause.** A store reads a segment's files once after a start. It took a block that it could not read for one that holds no record, and said `absent` from then on. A test even demanded that: it expected a list without the batch.

**Fix.** The index remembers each block whose read failed. An answer of `absent` needs a `Whole` index, which only a completed read of all of them gives. Each such request tries them again.
Batches that were read are still served, puts go on, and the node copies what it cannot read from its peers.

A block whose write failed can stay unreadable on ext4 ([K10](k10-a-block-that-could-not-be-read.md)). So a store now cuts a failed write off its file, if it can.

| Considered | Why not |
|---|---|
| Fail the whole segment until all is read | One bad sector would cost all of its batches, and its puts |
| Give a block up after some minutes | A clock cannot tell a bad sector from a long outage of shared storage |

**The fix can stall a deployment (FA2), which is open.** It refuses every list while a block is unread. An independent test of `3f187e36` showed that one bad sector and a power cut then stop all releases, since the seal needs every store's list.
They wait until an operator overwrites the block, or declares the machine lost. Nothing is lost.

**An attempt at FA2 failed.** Its code is in `aa4ba8af`. A list was given, and marked as partial, and a seal or a peer that starts did without one such store. An independent test of `93e048dd` showed three losses in that:

| | What happened |
|---|---|
| FF3 | An emptied node was ready without the batches that one peer could not read just then. Emptying that peer next lost the hour |
| FF2 | With the keepers restored and one store empty, a seal passed over the only copy: 8 uploads of 20 |
| FF7 | With two stores empty, 25 s of failed reads at the third had the hour logged as lost |

It also left the stall in place if another node did not return (FF4). So it was taken back. A sound fix must tell a block that is bad for good from one that fails for a while, or have the keepers vouch for the end.

**Cost.** With no unread block, a miss takes two more uncontended locks.
