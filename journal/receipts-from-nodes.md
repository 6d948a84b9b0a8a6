# Receipts from nodes, and how fronts choose a node

**Decision.** All shards share one batcher. Every front sends every batch to the same node until that is late, and hedges after 60 ms of silence. A node drives one [writer](segments.md) from one task.

## The problem
A Raft group gives no receipts during an election, and sixteen groups cost 5.3 times the CPU of one at the same load, because each commits its own small batches. A node needs no election, but a commit
still costs the same however little it holds: three puts, four votes and their syncs. So fronts must keep batches few and large, and yet leave a sick node within 200 ms.

## Choosing a node
| Option | Commits a second from one front, reckoned | Verdict |
|---|---|---|
| A batcher for each shard, as for Raft groups | 50 for each shard | The old cost again |
| One batcher, and nodes take turns | 50, and no two fronts share one | A sick node delays some batches at every turn |
| One batcher, and the first node that is neither late nor far | 50, and at most 100 for all fronts together | Chosen |

Only the last was built. It is the Raft groups' dispatcher with three differences, in `dispatch/nodes.rs`.
- **A live node is hedged too.** A Raft replica that says it has a quorum is waited for, since a copy would go through the same slow disks. A copy at another node takes another path.
- **Reminders measure distance.** Otherwise a front would never learn that a node which it does not use is nearer.
- **An unknown key gets a second opinion.** A batch now mixes shards, so a node that lacks one key would refuse a few uploads for ever, and never look bad.

## Measured
These are single runs of the `dev` profile on four cores of a virtual EPYC, with the phones on the same cores, no relay and no tokens. Other work held the machine's load between 60 and 170, so they are rough.

`tally fleet --workload workloads/one-at-a-time.toml --core segments --tokens off --relay off` sends 1,000 check-ins a second. It kills, pauses, cuts off and hangs the disk of the busiest node twice each, and of another node and a keeper once each.

| Run | Longest gap in receipts | p99 | Slowest check-in | Saved |
|---|---|---|---|---|
| First. By mistake the faults meant for the busiest node struck the last | 119 ms | 130 ms | 250 ms | All 119,788 |
| Second | 101 ms | 178 ms | 421 ms | All 119,788 |

Percent of a core over ten seconds at 1,000 check-ins a second, with a clock near real speed:

| Triples | The writing triple | Idle nodes | Front | Ledger | Witnesses and keepers | All |
|---|---|---|---|---|---|---|
| 1 | 20 | | 18 | 5 | 8 | 51 |
| 16 | 23 | 56 | 26 | 12 | 11 | 128 |

That is 2.5 times, and **misses the aim of two**. Saving costs about the same in both. The rest is 1.2% of a core for each idle node, which probes three stores and four keepers each second, follows the ledger
twice a second, answers four reminders a second from each front, and runs its repair. Those were not measured apart. Slower probes and reminders for a node with no uploads are the next thing to try.
Four runs with sixteen triples, that one included, fell behind their phones and were stopped. A fifth saved every check-in and made all 22 releases, but its nodes used 273 s of CPU in about 100 s, against 7 s
for one triple's shorter run. Idleness explains only a fifth of that. The rest was not traced; the releases took a minute, and were logged as made 48 times.

## What failed
- **A lost put held its place for five seconds.** The simulator moved a cut from one node to another, and receipts stopped for 2.5 s. Probes and puts to the store that had come back still waited for their timeout, and the next segment waited
  a second for the store that had gone. A shorter timeout would take slow disks for dead ones. So a small put is now repeated every 750 ms beside the first, and a stalled writer waits a fifth as long for stragglers. The two were not tried apart.
- **Repair let a writer fill the reserve.** With two stores full, a test still got a receipt. Repair may copy a batch into the reserve, and the store then confirmed the writer's retry because it had the batch. It now refuses that too.
- **Hedging could multiply the load.** Each node that was passed over got a spare copy twice a second, which with 48 slow nodes is twice the real batches. Now three get them, and the wait before a hedge follows the last answer's time and doubles with each copy.
  The guess was that this was why sixteen triples fell behind on starved cores. **They still did afterwards**, worst from when the floor rose under a clock 400 times too fast.
- **A drained triple could be sent uploads until it was removed.** Putting it last at fronts was not enough, since load and hedges spill over. Its writers now seal their segments and open no others.

## Smaller choices
- **Whether the ledger is publishing** cannot be seen from a quiet log, whose time moves only every five minutes. A node that is due to seal logs a nonce, and begins once it has seen a new entry.
- **A node has no protocol clock.** Marks go by witnessed time.
- **The log's copy is written behind.** An old copy is safe to start from, so a node with a bad disk still follows the ledger, and writes to its peers' stores.
- **A node that stops does not seal.** It would then need the ledger to start again.
- **A late upload's lookup gets 50 ms.** It goes on in the background, so a slow store delays no other receipt, and the retry finds the list at hand.
- **Every proposer raises the floor,** since any one may be the only one whose probes get through.
