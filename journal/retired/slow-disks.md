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

## At the full rate: three more causes

At 3,000 check-ins a second the bar was still missed, with a p99 of 12 to 15 s. We guessed that the relay was shedding load wrongly. That was true, and it was
only the first of three causes. Each row below is one run of `workloads/slow-disks.toml` on a quiet virtual machine of eight cores, which the simulator shared.

| p99, and longest gap, in seconds | Syncs of 150 ms | 450 ms | 1,000 ms | Failed attempts | Never saved |
|---|---|---|---|---|---|
| `3f21502` | 0.44 | 16.7, 1.8 | 24.6, 2.0 | 189,841 | 16 |
| Slow commits are not taken for a queue | 0.44 | 2.7, 1.9 | 22.2, 2.7 | 80,459 | 0 |
| The same again, with a trace | 0.44 | 2.7, 1.9 | 24.6, 2.6 | 69,442 | 0 |
| **And both changes to the replicas** | 0.46 | 1.25, under 0.6 | 2.65, under 1.3 | **0** | 0 |

**1. The relay took slow commits for a queue.** It refused views once 2,048 uploads had waited 50 ms longer than the quickest of the last minute. But one sync commits
all who wait, so refusing some helps nobody, and the refused phones came back in a storm. A queue is served steadily, while slow commits answer in bursts with silence between.
So an upload now counts as late only after four times the longest recent silence. We did not simply raise the 2,048, which would have moved the same failure to a higher rate.

**2. The replication window filled.** With syncs of a second, answers still came only every 2.65 s. Our second guess was that fronts were hedging, and so writing each batch three times.
A trace of the front disproved it: there were 28 hedges in that spell, and no reminder was late. The period was two syncs. A leader may have 64 messages unanswered, as may openraft
on the follower's side, and 50 batches a second use those up within one sync. The follower then had nothing to write when its sync ended. It began the next with the first message to arrive,
and the rest waited for a second one. Now the leader pauses between messages once 16 are unanswered, for longer with each further one, and Raft puts the entries of a pause into one message.
We chose this over slowing the aggregator's rounds, which each of three replicas would have had to do without knowing of the others.

**3. All replicas began a new log segment at once.** That takes three extra syncs, and it was the gap of 1.9 s. They write the same entries, so they reached the end of a segment together.
Each machine's first segment now has a length of its own, and the other two commit meanwhile. After restarts two may still coincide by chance.

We made the last two changes together, and inferred them from the lengths of the gaps. Three more runs of `3ef7019`, one of them on 32 quiet cores, had the same p99s within 2%.
Two of those had one gap of 1.0 s with syncs of 450 ms.

**Left.** A commit that takes over five seconds still fails. The first slow sync looks like an outage until it ends, so by our arithmetic, above about 5,000 check-ins a second a relay would refuse views for part of it.
