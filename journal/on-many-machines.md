# Questions for many machines

Each is written down before any machine is taken. `tools/many-machines` runs each, with one command for every machine, and `tools/machine-report` tabulates its logs.
The machines are virtual EPYCs whose network is a tunnel on their own cores. Their hosts often take half of those cores, and some have no AVX-512. Every figure is **one run**.

## 1. Does a region's loss at 30,000 whole check-ins a second keep every promise, under real power cuts and a real network?
**Why one machine cannot say.** [At 3,000 a second it does](../docs/benchmarks.md#scale). A whole phone takes about 1 ms, and its servers half of that, so the target needs 45 cores at full use. And there one kernel holds every region's disks and sockets.

**The smallest cluster** has 55 machines and 422 cores. Each of three regions has a node, a front, three relays, and a machine for a witness and a replica of the ledger; two of those have an issuer. A fourth site has a witness, and 36 machines play the phones.
Relays are sized from [the last run](where-the-time-goes.md), in which the network's tunnel took more than they did, and so that two regions can carry everything.

**The run** has three phases of 40 s, with 199 jobs of which 190 have no noise. At the start of the second, one region is cut off and loses its power. At the start of the third, it returns with empty disks. `tally check` then judges every share's history.
It passes if no promise is broken, 99.99% are saved, receipts stop for under 1.5 s, and the p99 is under 350 ms before the loss and under 500 during it.
The judge is not told of the faults, so it excuses nothing, and lists P5 and P6 as not exercised. Watch also for a slow node that [stalls receipts](the-tail-across-regions.md#a-slow-node).

## 2. Do saving and counting grow in proportion, from one triple to eight?
**Why one machine cannot say.** Eight triples at 30,000 a second each need 24 cores for their nodes alone at full use, and 560 MB a second of one disk.

**The smallest clusters** have twelve machines and 72 cores for each triple, and four more of four cores: three each of nodes, fronts, relays and generators, on shared connections. We first tried one front, one relay and two generators, which [was too few](#3-why-did-one-triple-collapse). All are at one site. One triple runs first, and then eight.

**The run** lasts 120 s, in which four hours pass, with 200 jobs. It passes if every total is exact, all are saved, and the nodes' and enclaves' processor time for an upload with one triple is at least 85% of that with eight. The same goes for the time from the last close to the last release.
That measures cost at a fixed load for each triple, and not the highest rate, which would take three times the generators. If it holds, ten triples take 300,000 a second while one node loses its power.

## 3. Why did one triple collapse?
**Why one machine cannot say.** On three cores the generators give out first, at 6,000 a second, so no queue of a server ever fills. The smallest cluster is that of one triple: 11 machines and 68 cores.
The script now keeps every server's metrics, each machine's stolen time and each busy thread's time, every two seconds.
[The answer](hedges-in-vain.md) is a relay's full line, and a front that filled its own with hedges.

## The runs
The first two questions' trials ran to a verdict with every machine as a process on four cores, at a few hundred check-ins a second.

### The region's loss, first try: no answer
At `dc7006b9`, on the 37 machines, for nine minutes. **Seventeen of the eighteen generators never began.** The first logs the 199 jobs one at a time, which takes minutes across regions, and the others gave up waiting. On one machine that had been quick. They now wait for as long as jobs are being logged.

So the load was one share's, 1,667 a second, and the judge refused the record, since it needs all shares. The region was cut off and lost its power at 49 s, and returned with empty disks at 89 s.

| Seconds | Saved | Median, ms | p99 less the generator's own delays, ms |
|---|---|---|---|
| 0 to 40 | All | 259 | 388 |
| 40 to 80 | All | 335 | 1,052 |
| 80 to 120 | 99.25% | 17,973 | 39,485 |

Receipts never stopped for over 204 ms, and all 601 releases came. The last row is not explained. No server that we looked at used a whole core. The generator used five of its eight, at 3 ms a check-in where we had reckoned one, and lagged by up to 3.4 s; it also had 44,308 failed connections.
We suspect the generator, and have not shown that. The next try needs twice as many.


### The region's loss, second try: every promise kept, and both bars on the p99 missed
At `607b902a`, on 55 machines with 36 generators, at 30,000 a second. One region was cut off and lost its power at 37 s, and came back with empty disks at 77 s.
All 3,596,107 check-ins were saved, receipts stopped for at most 1.15 s, and the judge found no promise broken.

| | Before the loss | During it | After it |
|---|---|---|---|
| The median over generators of the p99 | 5.7 s | 1.7 s | 1.2 s |
| The bar | 0.35 s | 0.5 s | |

The run began with a backlog, which was not traced. Releases came 59 to 72 s late. The logs were not kept.

### One triple, first try: it collapsed
At `607b902a`, with 30,000 a second on shared connections and 200 jobs. 150 s after the load's end the servers still answered "too many requests are waiting", and no verdict came.
The host took 2.3 of the front's 4 cores away. The logs were not kept, and eight and ten triples were not run.

### One, eight and ten triples: saving and counting grow in proportion, and the last releases do not
These ran on one pool of machines without AVX-512, but for the first column. The first three had [the first form of the front's caution](hedges-in-vain.md), and the last had both fixes.
In the last, one node was cut off and lost its power at 44 s, and stayed down.

| Triples | 1, with AVX-512 | 1 | 8 | 10, less a node |
|---|---|---|---|---|
| Machines; cores | 16; 88 | 16; 88 | 100; 592 | 124; 736 |
| Offered a second | 30,000 | 30,000 | 240,000 | 300,000 |
| Saved, which was all | 3,600,161 | 3,604,348 | 28,802,937 | 36,003,689 |
| Releases that differ from the records | 0 | 0 | 0 | 0 |
| Attempts that failed, and were repeated | 995 | 105 | 135,907 | 427,554 |
| Median; p99, ms | 83; 153 | 95; 197 | 108; 819 | 111; 520 |
| The longest check-in, s | 1.4 | 0.4 | 11.2 | 25.6 |
| The longest time without a receipt, ms | 119 | 92 | 79 | 71 |
| **Nodes' and enclaves' CPU for an upload, µs** | 77 | **126** | **141** | 136 |
| **From the last close to the last release, s** | 1.7 | **3.0** | **5.0** | 6.2 |
| From the load's end to the last release, s | 12 | 15 | 38 | 31 |

- **The cost is 89% of linear, and meets the bar of 85%.** Against the first column it would be 54%: the processor matters more than the size, so both sides must come from one pool.
- **The time to the last release is 60% of linear, and misses it.** A release sums a part from every shard, and waits for the slowest. With eight, seven shards had counted the last hour 21 s after the load's end, and the eighth took 13 s more. We did not trace that one.
- With eight, the first five seconds had a p99 of 1 to 2.3 s, while nodes saved 1.6 times what was offered. Fronts open their connections to near nodes only when the load comes, which here is all at once. Later the median second's p99 was about 250 ms.
- The lost node cannot be seen in the receipts. Its shard's next two counts came 29 and 11 s after the others'.
- The four keepers used 1.4 cores in all at 240,000 a second, and the ledger less.

### The region's loss, third try: every promise kept again, and the tail traced
With [both fixes](hedges-in-vain.md), on 55 machines with AVX-512. The region was cut off and lost its power at 42 s, and came back with empty disks at 83 s. Phones could still reach its machines, which refused them.
All 3,596,107 check-ins were saved, all 601 releases came, and the judge found no promise broken.

| | 0 to 40 s | 40 to 80 s | 80 to 120 s |
|---|---|---|---|
| A check-in, less any token's fetch. The median over generators of the p99, ms | **655** | **1,409** | 445 |
| The same, for the worst generator | 950 | 3,269 | 2,361 |
| The bar | 350 | 500 | |
| An upload's request alone, over all generators: median; p99 | 205; 633 | 231; 1,073 | 215; 670 |

**Both bars on the p99 are missed.** A generator went at most 1.59 s without a receipt, and the median one 0.56 s. That misses the bar of 1.5 s, as seen from one generator: 36 shares and nine relays give each share's phones one first relay.
The second try's long backlog did not come back, so we cannot say what it was. A usual second has a p99 of 250 to 350 ms, with or without the third region. The tail is four episodes:

| Seconds | Uploads' p99 | What the logs show |
|---|---|---|
| 0 and 1 | 1,275 and 687 ms | The load goes from nothing to 30,000 a second at once, on connections that have carried nothing. Without these two seconds the first phase's p99 is 299 ms |
| 42 to 48 | Up to 1,036 ms | 5,033 uploads were on their way to the lost region, and were sent again. The other six relays took its third, and sent up to 4,000 TCP segments a second twice |
| 65 to 74 | Up to 1,674 ms | The host took 2.4 to 3.3 cores from one of the two nodes that were left. Every commit now needs both, so nothing can go round it. One front's queue filled, and 3,163 uploads were refused |
| 84 and 85 | 1,246 ms | The region returns. The backlog is at the generators whose first relay is there, so we take it for relays that accept phones before they have the log. [The guide](../docs/regions.md#when-a-region-is-lost) has a load balancer wait for `/readyz`, and this run had none |

Releases came 43 s late at the median, and 51 s at most. One shard counted each "hour" of 1.5 million uploads on one core, in 21 to 32 s, and the clock's last jump made two of them due at once. The guide has this load split over six shards, and the run did not.

| Before the loss, in all | Cores | Each check-in |
|---|---|---|
| Relays | 5.7 | 14.5 KB sent, which is 3.5 Gbit/s |
| Fronts | 0.65 | 2.9 KB sent |
| Nodes and enclaves, without counting | 2.3 | 2.5 KB sent |
| Issuers; keepers and witnesses | 0.7; 0.5 | |
| Generators | 81 | |

The guide's cores for 400 million phones leave room for all that with a region lost. It said nothing of the network, which is what gave out in every failed run, and now does.
