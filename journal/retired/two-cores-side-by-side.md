# Two cores side by side

## The problem
Nodes that write segments have to run beside Raft groups until they have passed every test that those have, and a deployment of 0.1 has to move from one kind to the other while it serves.
About 140 files of tests, workloads, units and documents name aggregators and their groups.

## How a node is named
| Option | For | Against |
|---|---|---|
| A new role, `node`, with triples and shards listed apart in the topology | It mirrors the design | Every workload, unit, alert and command that says `aggregator` or `group` needs a twin, and later a removal |
| One `core` at the top of the topology | Short | A deployment in mid-move has both kinds, and a machine's own folder could not say which it is |
| **The role stays `aggregator`, and each has a `core`** | Workloads, `group add`, `drain`, `remove` and `machine lost` work as they are typed today. The simulator needed 60 lines | Each group of nodes brings a shard with it, where one shard would do for 100 million uploads |

The first two were the plan for a quarter of an hour, until the callers were counted. Group N of the topology is triple N and shard N of the configuration. The configuration allows either alone,
but no command makes that yet. Any node takes any shard's uploads, so a triple serves before its own shard is on offer.

## How keepers learn the nodes' key
- **A certificate in every signature**, as watermarks have. No keeper's file would change. But a keeper also authenticates each caller's link by that key, and a signature would grow from 64 bytes to 160. It was not built.
- **A route that announces the key.** A keeper with an empty disk needs the key to check what it copies, before it serves anybody.
- **A line in the keeper's file.** This was chosen. The key follows from a secret that every host has had since 0.1. New deployments get it from `tally init`, whatever their core.
  An old one needs one more restart of each keeper, and the command that adds the first nodes refuses until all four show the key. One that lacked it could not catch up at its next start, and would take the ledger's register down with it.

## The judge
A shard finds a token's second use only when it counts. The judge is told which groups are shards, and stays as strict as it was for the others. For a shard it demands that exactly one of the two
uses is in the release: the first, or either if they share a slot, since segments are read in the ledger's order and not in the order of receipts.
The loss of most of one triple's disks now excuses lost slots of every shard, since any node stores any shard's uploads. A release sums all groups, so no release is excused that was not before.
A second reader saw that this also excused a token that counted twice, and a close that was undone, at shards that had lost nothing. The first now needs a slot that was logged as lost, and the second is never excused at a shard.

## What tying a triple to a shard hid
The commands judged a triple by its shard, which was wrong in three ways. A tester found the first, and the other two were found by reading.
- Any node gives a shard's key, so a triple that had never started passed for ready. Draining the old one then stopped all receipts. `group add` and `group drain` now ask the nodes themselves.
- A finished shard's triple may hold other shards' uncounted batches.
- It may also hold their only checkpoint, if their own triple was down at a count. `group remove` now refuses in both cases. Neither refusal has a test yet. Copying such files home would be better than waiting for their releases.

## Why nodes are not the default
The switch waits for 10,000 simulated schedules, the tests of `accidents`, `attacks`, `promises/` and `outside/`, and the move from 0.1's real programs, all on nodes and at no loss of speed.
