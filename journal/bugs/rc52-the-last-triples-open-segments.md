# RC52: nodes that were added again lost an hour to the last triple's open segments

An independent test of `63cddcec` found it, in plain use.

**How it showed.** The only triple was removed, the witnesses restarted, and a new triple was added. That hour's release was lost for every group.

**Cause.** The last triple never rests, so it leaves segments open. The next one could find no keeper's process or store that knew them, and sealed them as lost up to the present.

**Fix.** With each change of the configuration, if no shard has a slot left to count, the ledger seals every segment that has no store left, at its last mark. That is in the same commit as the removal, or as the next addition where a triple was removed earlier.

To have the last triple rest, and `remove` wait for its seals, would not have helped those deployments, and a dead triple could never be removed.

**Test.** `removing::rc52_*` in `nodes`. **Cost.** One entry.

## OP54: an upgrade to nodes that made none
Another independent test of that commit gave `tally upgrade --core segments` the serving build. It succeeded and did nothing, since a Raft group of that build counted as new. Now it counts only if Raft was asked for. The test is `builds::op54_*`.
