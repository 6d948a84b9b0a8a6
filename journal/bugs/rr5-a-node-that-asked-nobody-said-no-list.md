# RR5: a node that had asked nobody said that nobody had a slot's list

**Found by** an independent test of `7b0cf15e`.

**How it showed.** A node came back with an empty disk, and had read the log but no configuration. It told a phone "no list", and the phone erased events that it should have carried.

**Cause.** A search of the stores gave `None` once it had nobody left to ask, and took the nodes from its own configuration. Only the logging of a loss checked that against the ledger.

**Fix.** "No node has it" is now a type, `Nowhere`. The only way to make one is to take a `Roll` of the nodes, and after their answers to have the ledger confirm that very configuration. The searches for files, batches and
secrets give it, and the logging of a loss demands it. The separate check there is gone.

| Other places that were read | Found |
|---|---|
| `/v1/unpublished`, on whose word a shard is removed or a release given up | The same mistake. Mended |
| A secret that every node lacks, which closes a key as `unused`, or deletes a draft | An old configuration sufficed. Mended |
| An upload key that is gone, for which probes are answered | The same. Mended |
| The sealer, the keyring's file, blobs and files in a store, what a store deletes, the ledger's lost blobs, `group give-up` and `group remove` | Each tells an error from an absence |

**Cost.** One confirmed read of the configuration for each search that finds nothing anywhere, beside its call to every node. While the ledger is down, such a phone gets 503 and asks again. A search that finds its thing costs no more.

**Test.** `absences::a_node_that_has_the_log_and_no_configuration_…` withholds the configuration from an emptied node. Without the fix its inquiry got 200 with no list.
