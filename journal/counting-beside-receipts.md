# Counting beside receipts

**Problem.** Nodes had a p99 of 100 to 340 ms. The aim was 100 ms at 18,000 to 24,000 check-ins a second on four cores. **It is not met.**

## What makes the p99
**This was mostly a wrong guess.** The larger cause was [in the relay](what-made-the-p99.md).

A slot is counted as fast as one core can, which takes a quarter of the benchmark's machine for seconds. With three million ids loaded, a slot of 800,000 uploads took 2 s when idle and 4.5 s under load.
The slow seconds began with the first count, at second 20, and then came with each one. Batches then spill to the other nodes, and probably are hedged too, which opens them twice. We did not count the copies.
Syncs are the smaller part: a round of 480 uploads took 27 ms to open at the median and 156 at the p99, and 8 and 38 ms to store and commit.

## The changes, each alone
The first two are single runs on a busy virtual EPYC, of `tally bench --core segments --mode pooled --tokens off --rate 100 --seconds 12 --hour-s 1 --ids 1000000`. Loading puts every slot in one segment, which flatters the first. A real batch was read about twice.

| Change | Without | With |
|---|---|---|
| A count remembers which slots each batch holds, and later ones read only their own | 600 ms a slot; the hosts take 14.1 µs an upload | 210 ms; 11.2 |
| It goes on from the state in memory, and does not build the table of ids again | 330 ms; the enclaves take 22.4 µs | 210 ms; 21.4 |
| A round is opened on several cores (the runs below, at 20,000) | 55 ms to open; a check-in's median is 101 ms | 27; 79 |
| The triple's last node counts, and its first takes no tasks | Not measured alone. It matters where nodes have machines of their own | |
| A count rests for two thirds of the time while its node has many uploads | Added after the runs below, and not measured | |
| Up to four sorts at once; spare nodes get a reminder every 2 s | Not measured | |

## Together
These are single runs of release builds on an otherwise quiet 32-core EPYC, with `--mode pooled --server-cores 4 --hour-s 10`. Three deployments ran at once, on separate cores and one disk.
[Tokens in lanes](tokens-in-lanes.md) gained nothing there, and the issuer cost half as much again as on ours, so that machine probably lacks AVX-512. Its four cores were over 90% busy at 20,000.

| Rate | Median, ms: before | After | p99: before | After | Nodes' µs: before | After |
|---|---|---|---|---|---|---|
| 20,000, for 30 s | 81, 82 | 79 | 191, 713 | 256 | 76, 78 | 84 |
| The same for 50 s, with three million ids | 80, 81, 83 | 70 | 206, 206, 340 | 500 | 87, 87, 88 | 88 |
| 16,000, and the writing node is killed | 67 | 57 | 134 | 148 | 80 | 88 |
| 8,000, direct | 81 | 94 | 140 | 181 | 85 | 97 |
| 10,000, direct, with every core busy | 112 | 1,090 | 313 | 4,555 | 81 | 95 |

So **no gain in the p99 or in CPU is shown, and most rows are worse.** In all but the second row the issuer and the relay, whose code was the same, also cost 3% to 13% more in the later runs. That explains much of it, but perhaps not all.
Without the state in memory, or without remembering slots, the second row's load was not held at all. The killed node stopped receipts for at most 74 and 84 ms. Runs with ten million ids were stopped at 225 s, unfinished.

## Not built
- **A low priority for the counting threads.** They share locks with the opening, and on a busy machine releases would starve.
- **The counter on a thread of its own.** The simulator plays a node on one thread, so it would no longer test what runs.
- **Stores that serve one shard's sections.** I reckon 0.4 µs an upload for each other shard, and that the requests, one for each batch, cost more than the bytes. A read of many batches at once should come first.

**Sixteen triples** still miss twice the cost of one. `tally bench --groups 16 --rate 1000 --seconds 15`, in the `dev` profile, cost 8.9 times as much, nearly all in the nodes. That total is more than its cores could spend in 15 s, so it includes
work outside the load, probably the closes and releases after it. It cannot be compared with [the 2.5](receipts-from-nodes.md#measured) of steady receipts. The front's part rose by only a ninth.

## Why sixteen triples cost so much
Every call between servers was logged during `tally bench --mode pooled --core segments --groups 16 --rate 1000 --seconds 15 --server-cores 6`, in the `quick` profile, on a busy machine.
One triple had finished within 25 s. Sixteen were stopped at 70 s, unfinished. On three busy cores, at 300 a second, they did not close their last slots within 120 s.

| Calls | One triple | Sixteen |
|---|---|---|
| `GET /v1/work`: is anybody doing this task? | Under 200 | 137,072 |
| Reads of a batch from another node | Under 200 | 59,120 |
| Calls to keepers | 6,807 | 29,436 |
| Listings of a segment | 319 | 25,312 |
| Calls that timed out | Under 200 | 6,469 |

- **Waiting is quadratic.** Every node waits its turn at every shard's tasks, and asks all 47 others whether they are at work.
- **It can feed itself.** By the code, an answer that takes over 400 ms counts as no, and all 36 nodes beyond the twelfth rank then begin the task together. Those starts were not counted.
- **Every shard reads every batch**, with a call for each, from the one triple that takes the uploads.

The first two are paid for each hour and not each upload, and this benchmark's hour lasts 2.5 s. A real deployment would meet them when it works off a backlog.
None is mended. A node outside a task's triple should ask only that triple, and wait far longer, and a store should give many batches in one call.

**Asking fewer nodes was not enough.** We tried asking five nodes at a time, in the order of their ranks, and giving every rank a turn of its own. With `--groups 16 --rate 300 --server-cores 3 --tokens off --relay off`, in the `dev` profile on a busy machine,
the last slots were still open after 120 s, with the change and without it. The two runs took 463 and 497 s of processor time, and calls were not counted. So the change was left out. The reads of batches are the next suspect.
