# Hedges in vain, and bundles that are read only to be refused

**Decision.** A hedge that loses the race lengthens the wait before the next ones. After a front has refused a bundle, a relay sends it no more than it already had on the way, for a second.

## The problem
One triple at 30,000 a second [had collapsed](on-many-machines.md#one-triple-first-try-it-collapsed), and the logs were gone. So the run was repeated, with every server's metrics every two seconds.
It had one front of four cores, of which the host took two. Its network is a tunnel on those cores. An upload for 200 jobs is 2.35 KB, so that front must read 70 MB a second and send as much.

| Run | Relays | Saved, of 3.6 million | What the metrics showed |
|---|---|---|---|
| 1 | 1 | 2.45 million | The relay's line was full: a view of 200 jobs is 10.5 KB, and it sent at most 360 MB a second where 380 were needed. Nodes saved up to 65% more than the front had taken |
| 2 | 3 | 2.81 million | For 24 s all was well, at 90 ms in the front. Then the host took more. From there on the front sent 100 to 138 MB a second for 14,000 to 31,000 receipts, and its queue stayed full |

Both ended, 109 and about 175 s after the load did, and every release agreed with the records. The rest came after their slots had closed, and were told so.
That explains the first try's "150 s later": the generators were still working off their backlog, and a late upload is told nothing until its slot is counted.

Run 2 is the product's fault. When the front's own line is slow, every node seems late, so the front sends each batch to a second node and a third, over the same line.
It also read 5,000 to 10,000 uploads a second only to refuse them. Both grow with the delay that they cause, so a short squeeze lasts for good.

## Options
| Option | Verdict |
|---|---|
| A budget of hedges, such as a tenth of all batches | Not built then, but [later](bounded-overload.md). A node that freezes needs every batch on its way hedged at once, and a burst that allows for that is spent just when it is needed |
| Wait for a high percentile of all answers | Not built. One slow node would lengthen the wait that is meant to escape it, which [was a fault before](the-tail-across-regions.md) |
| **A first call that beats its hedge at most doubles the least wait, which halves every 2 s** | Chosen. A failed node wins no race, so failover is as quick as before |
| The same, with the wait capped at 750 ms | Built first. On run 2's machines the front still sent 94 MB a second for about 24,000 receipts, since a full queue is 650 ms long. The cap is now a batch's whole 1.5 s |
| **A relay's window, narrowed by a refusal** | Chosen. It costs nothing until a front has refused |

## Measurements
Three deployments ran side by side, one for each build, at 30,000 a second for 120 s. Each had one front whose line was capped at 800 Mbit/s, which is room for about 42,000 a second. At 30 s the fronts were frozen for 2 s.
That is `FRONTS=1 tools/many-machines prepare 1`, with each of three generators given one relay. Phones give up on an attempt after 2 s. Each column is **one run**, on machines without AVX-512.

| | Before | Caution alone, capped at 750 ms | Caution and the window |
|---|---|---|---|
| Saved, of 3.6 million | 3,355,697. The rest came too late | All | All |
| The backlog was gone | Never | 92 s after the freeze, as the load ended | 62 s after it |
| Saved a second, in the 12 s after the freeze | 13,800 | 11,100 | 10,200 |
| The same, from 50 to 90 s | 29,400 | 33,800 | 37,300 |
| Median; p99 | 5.0; 37.7 s | 6.0; 24.1 s | 0.2; 19.3 s |
| Attempts that timed out | 824,602 | 571,297 | 375,727 |

So the first form of the caution gained 4,400 a second by itself. The higher cap and the window gained 3,500 more, and were not measured apart.
An earlier run of the three, with the generator's fault below, recovered in none: it saved 3.32 million before, 2.82 with the caution alone, and was stopped without a verdict with both.

## What is left
**For 12 s after the freeze, only a third of the load is saved, and these changes make that no better.** The line is full all that time, and the front gives 30,000 receipts a second, so most are for phones that have given up and sent again.
Bundles wait in the relay's links for longer than those phones' 2 s. A relay sheds a retry only if it is a connection's first request, as a real phone's is, and on shared connections it is not. The SDK also waits far longer.
The next step is to bound that wait by time, and to drop an upload whose phone has gone.

## Wrong guesses
- We took run 1 for the relay's load shedding, which lets only 2,048 uploads wait once answers are 50 ms late. The arithmetic fitted: 2,048 in 130 ms is 16,000 a second. But the relay's line was full, so it was right to shed.
- We took the cap of 750 ms for generous.
- After a pause of the front, no build recovered, and the newest settled at 18,000 a second with an idle front. That was the generator. Each of its threads kept to one relay until a call took 2 s, so all gathered at the one that refused them soonest, and two relays stood idle. It now picks a relay for each call, as phones do.
