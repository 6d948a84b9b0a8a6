# An idle node did not notice that its disk hung

**How it showed.** With the disks of the issuer and of two nodes hanging, `tally status` did not name all three within two minutes, in three runs of three.

**Cause.** A node blamed its disk only when its own writer's put to its own store failed. A writer that gets no uploads sends only probes, and a store confirms a probe that it already has without a sync.
[Our first try](when-a-start-is-over.md) was to have the test restart a keeper, so that each node would open a segment. That did not help, and would not have helped an operator.

| Option | Verdict |
|---|---|
| Time every write of the store | It misses a node to which nobody writes, as in a drained triple |
| Sync every probe | Three writers' probes would queue with the batches that receipts wait for |
| Write when `tally status` asks | It would have to wait 10 s, and `/readyz` would not know |
| **Sync one byte every 5 s, in a file of its own** | Chosen. A write that lasts 10 s makes the node not ready, as it does the issuer and a replica |

The probe decides nothing about uploads. Its first version never synced the file's folder, which the simulator demands of every file.

**Test.** `status_names_the_hung_disks_of_nodes_that_have_nothing_to_write`, in `commands`, failed without the fix.
