# Telling a slow group from a dead replica

**Problem.** With all three of a group's disks very slow, receipts stopped altogether, where they should only have slowed down. It had been
seen on separate machines, and never traced. `tally fleet` now has a `slow-disk` fault, which holds each of a node's syncs for a time plus its
bytes at 2 MiB a second, and `workloads/slow-disks.toml` shows it on one machine.

There were two causes, both in the front.

1. It hedged every batch that was not answered in 100 ms, to each replica in turn. So each was logged three times, on disks that were already slow.
2. It gave up on a batch after 1.5 s. Once commits took longer than that, the group went on committing and nobody heard the answers.

Raft itself was not at fault: heartbeats do not wait for the disk, and there was no election in any run.

## Two designs

- **Stretch the waits by the last commit's time** (`824fd9d`, since removed). This is the usual way to hedge. But it has to *learn* that the group is slow,
  from an answer that comes through the very flood of copies that it has caused.
- **Ask whether the replica is alive.** Fronts already remind every replica of its watermark four times a second. The answer now says whether the
  replica has a quorum, which needs no disk. A batch is neither hedged nor given up while its replica keeps saying so.

One run of each at 900 check-ins a second through the relay, without tokens, on a machine with nearly three times as much work as cores.
The first design had two runs. Each spell lasts 15 s.

| Longest time without a receipt, and p99, in ms | Syncs of 150 ms | 450 ms | 1,000 ms | Failed attempts |
|---|---|---|---|---|
| Fixed waits | 182, 467 | 621, 3,928 | **13,992**, 22,807 | 50,869 |
| Stretched waits | 178, 381 | 517, 1,143 | **7,149**, 12,575 | 26,824 |
| Stretched waits, again | 359, 686 | 525, 1,186 | **3,430**, 10,740 | 15,273 |
| **Asking** | 351, 513 | 491, 1,280 | **1,096**, 2,978 | 234 |

Asking wins, and has no estimate to tune. Its price is that a batch in the hands of a frozen replica is hedged after 250 to 600 ms, where it was 100.
No receipt comes later for that when the replica is the leader, since the election takes as long, and new batches turn away from a late replica at once.

At the full 3,000 a second we have one run, on eight virtual cores that the simulator had already saturated before any disk was slowed. No gap was longer than
a sync (146, 285 and 859 ms), but its latencies say nothing, and a fifth of its check-ins never finished.

**A bug that the first design found.** A replica that was passed over is probed every half second, but each batch that it ignored put the next probe off.
Under a steady load it was never probed.

**Left.** A commit that takes over five seconds still fails. And while more than 2,048 uploads wait, the relay refuses views, so at 3,000 a second
a sync of a second also lowers the rate; those phones come back later.
