# Two questions for many machines

Both are written down before any machine is taken. `tools/many-machines` runs each, with one command for every machine.

## 1. Does a region's loss at 30,000 whole check-ins a second keep every promise, under real power cuts and a real network?
**Why one machine cannot say.** [At 3,000 a second it does](../docs/benchmarks.md#scale). A whole phone takes about 1 ms, and its servers half of that, so the target needs 45 cores at full use. And there one kernel holds every region's disks and sockets.

**The smallest cluster** has 37 machines and 278 cores. Each of three regions has a node, a front, three relays, and a machine for a witness and a replica of the ledger; two of those have an issuer. A fourth site has a witness, and 18 machines play the phones.
Relays are sized from [the last run](where-the-time-goes.md), in which the network's tunnel took more than they did, and so that two regions can carry everything.

**The run** has three phases of 40 s, with 199 jobs of which 190 have no noise. At the start of the second, one region is cut off and loses its power. At the start of the third, it returns with empty disks. `tally check` then judges every share's history.
It passes if no promise is broken, 99.99% are saved, receipts stop for under 1.5 s, and the p99 is under 350 ms before the loss and under 500 during it.
The judge is not told of the faults, so it excuses nothing, and lists P5 and P6 as not exercised. Watch also for a slow node that [stalls receipts](the-tail-across-regions.md#a-slow-node).

## 2. Do saving and counting grow in proportion, from one triple to eight?
**Why one machine cannot say.** Eight triples at 30,000 a second each need 24 cores for their nodes alone at full use, and 560 MB a second of one disk.

**The smallest clusters** have seven machines and 52 cores for each triple, and four more of four cores: three nodes, a front, a relay and two generators on shared connections. All are at one site. One triple runs first, and then eight.

**The run** lasts 120 s, in which four hours pass, with 200 jobs. It passes if every total is exact, all are saved, and the nodes' and enclaves' processor time for an upload with one triple is at least 85% of that with eight. The same goes for the time from the last close to the last release.
That measures cost at a fixed load for each triple, and not the highest rate, which would take three times the generators. If it holds, ten triples take 300,000 a second while one node loses its power.

## Tried so far
Both ran to a verdict with every machine as a process on four cores, at a few hundred check-ins a second.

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
