# OP84, and three more suspected faults in changing groups

An independent test of `ae1dd5fa` listed these, mostly from reading.

## OP84: new nodes beside a last triple that was stopped, and not removed
A later independent test found this one too, with the same result.

**How it showed.** The only triple was drained, and stopped once `tally group list` allowed that. The keepers restarted, and nodes were added. Releases then waited for the old stores, and `group remove` refused.
After `tally machine lost`, which the status advised, the present hour was lost for every group.

**Cause.** The last triple leaves segments open. [RC52's fix](rc52-the-last-triples-open-segments.md) seals them only when their stores leave the configuration.

**Fix.** While every triple is drained and one is finished, `tally group add` and `tally upgrade` make no nodes, and say to remove it first. That works whether or not it still runs.
The ledger could have sealed a drained triple's segments with the addition instead. But one that still runs may have committed beyond its last mark, and would then report a loss.

**Test.** `removing::rc52_nor_*` in `nodes`. **Cost.** One command must come before another.

## `tally group remove` and another shard's digests
It is no fault. The command refuses while any store of the triple has a file of another shard, digests included, and fails if a store is silent. `removing::jn9_*` shows that for the week in which only the digests are left.

## `tally upgrade --core raft` on nodes
It upgraded the nodes, left them nodes, and exited with 0, since it could not tell the option from its default. It is now refused where only nodes serve, and names the way back to Raft. The test is `builds::an_upgrade_that_asks_for_raft_*`.

## `tally release give-up` with a topology that lacks a group
It said "there is no group 1", as did every command that looks a group up. They now say that the topology lacks it, and name `tally group rebuild`. `mishaps` in `commands` checks that.
`give-up` also took such a group for removed if it was drained, and so did not ask it for the numbers. It now refuses in the same words.
