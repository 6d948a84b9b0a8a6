# ND3: a node whose disk hung stayed ready

An independent test of `0a02a54c` found it, and ND4 beside it.

**How it showed.** One node's syncs hung under load. For 150 s it was ready, and `tally status` passed. The operator stopped another node, and no phone got a receipt.

**Cause.** Nothing asked whether a node's own disk worked. Its writer has a quorum in the other two stores, and a store confirms a probe that it already has without a sync.

| Option | Verdict |
|---|---|
| Time every write of the store | It misses a node to which nobody writes, as in a drained triple |
| Sync every writer's probe | Three writers' probes would queue with the batches that receipts wait for |
| **Sync one byte every 4 s, in a file of its own** | Chosen. If that fails, or lasts 5 s, the node is not ready |

**Test.** `disks::nd3_*`, in `ops/cli/tests/nodes`. **Cost.** One sync in 4 s. The probe decides nothing about uploads.

## ND4: beside a hung disk, a restarted node was not ready for two minutes
Each file that was put on the hung store held one of its 16 threads, so that reads hung too. A refill gave up its whole round for that store, with a doubled timeout, and copied nothing from the good one: 122 s in all.

Reads now have threads of their own, and since [ND1](nd1-an-empty-disk-vouched-for-itself.md) each mate is copied by itself. `nd4_*` in `lib/store/tests` shows the first. The one in `ops/cli/tests/nodes` plays the whole
story, which is also FL8's, and demands receipts and releases. A mate that cannot be read at all still keeps a restarted node from being ready, as it must. An idle node's segment goes on naming a hung store until a batch is put there.
