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
The commands judged a triple by its shard, which was wrong in three ways. A check found the first, and the other two were found by reading.
- Any node gives a shard's key, so a triple that had never started passed for ready. Draining the old one then stopped all receipts. `group add` and `group drain` now ask the nodes themselves.
- A finished shard's triple may hold other shards' uncounted batches.
- It may also hold their only checkpoint, if their own triple was down at a count. `group remove` now refuses in both cases. Neither refusal has a test yet. Copying such files home would be better than waiting for their releases.

## Why nodes are not the default
The switch waits for 10,000 simulated schedules, the tests of `accidents`, `attacks`, `promises/` and `outside/`, and the move from 0.1's real programs, all on nodes and at no loss of speed.

The tests are now ported, and the move from 0.1 passes. The schedules are what is missing: 5 of the first 2,607 failed, and the rest were not played before their fixes. Nor has any run shown that nodes hold the p99 at Raft's rate.
The switch itself is three lines: `#[default]` in `deployment::Core`, and the default of `--core` in `tally bench` and `tally upgrade`. A stored topology with no `core` means Raft whatever the default, since `tally init` writes it in.

## The p99 at the same rates
The baseline `df1ea0bf` with `--core raft` and `0ea8fbe9` with `--core segments` ran in turn, three times each, on an EPYC virtual machine of 32 cores without AVX-512 IFMA.
The command was `tally bench --mode direct --json --server-cores 4 --seconds 30 --hour-s 10 --rate RATE`, with no ids loaded. Every release matched the receipts, with 46 exact numbers in each trial.

| Core | Rate | p99, ms | Saved, % | CPU for each, µs |
|---|---|---|---|---|
| Raft | 4,000 | 81, 81, 165 | 100, 100, 99.96 | 662, 680, 678 |
| Nodes | 4,000 | 82, 118, 105 | 100, 100, 100 | 436, 477, 475 |
| Raft | 5,600 | 107, 123, 623 | 99.99, 99.96, 99.22 | 587, 622, 646 |
| Nodes | 5,600 | 119, 120, 125 | 100, 100, 100 | 432, 443, 442 |

**"No loss of speed" is not shown.** At 4,000, nodes held 100 ms in one run of three, and Raft in two. Neither held it at 5,600. No lower rate was tried.
A token's fetch was slower too: its p99 was 131 to 136 ms, against 59 to 113.

The host was busy during Raft's third run: the machine's cores waited 74 s for it in all, against under 5 s in every other run.
A check-in costs about 30% less CPU, but the commits also differ in the relay, the issuer, TLS between servers and the load generator. So neither that gain nor the p99 is the core's alone.

## What the tests of commands showed on nodes
With the default switched, 36 of the 173 that were run failed. About half named Raft's files or words. The rest showed these:

| Fault | Fix |
|---|---|
| The console showed every node as down, and TallyNoLeader paged for a healthy triple | A node says whether it is serving, and both read that |
| The demo's tampered aggregator was a Raft group of one | It starts only an enclave, and asks that for a key |
| `tally machine replace` needed the ledger, which might be down for want of that very machine | It goes on without, and says what to do if the node had been declared lost |
| An upgrade waited for ever for the nodes of a mistaken earlier one, which had never started | It drains those |
| A witness that was given the two files that the manual names had no key for segments | The keys are in one of those files |
| `tally status` called a build missing while its third copy was on the way | It must be missing from every replica that serves |

Some tests changed their meaning. Any node gives a shard its keys, so a group whose machines never started can be removed only once those days are over, and its stores are declared lost. The tests of successors stay on Raft, since nodes have none.
A node that is given another build fetches the right one, so that outage is Raft's alone.

## Why Raft is still the default
This replaces the state given above. Nodes still [fail some schedules](simulating-nodes.md#what-is-still-open). The last rehearsal of the move from 0.1 lacked 8 of 126 releases, since imported groups had no addresses for partials. With those, the next passed: 13,397 uploads counted once, and every release came out.
That is mended, and the rehearsal has not been repeated. With no ids loaded, nodes had a p99 of 68 to 70 ms at 4,000 a second, and Raft 77 to 87. With ten million ids the two were never run at one rate.
