# Regions, and the round trips of a receipt

**Decision.** A machine may name its region. That is used to refuse a placement that one region's loss would stop, and to keep a relay's uploads in its region. Nothing else knows of regions.

## The problem
400 million phones are to be served from three regions, 70 ms apart, of which any one may be lost. The core needs nothing new for that, but four things stood in the way.
- Nothing stopped an operator from putting two of four keepers in one region. With three regions and no fourth site he must, and that region's loss stops every receipt. Our own `three-sites` workload did so.
- Every relay sent a shard's bundles to the same front. [On 31 machines](where-the-time-goes.md) it took 99% of the uploads, and two thirds of those crossed a region once more than they need. When pushed, it refused 1.39 million attempts beside two idle fronts.
- Fronts took distance for failure. In that run 18% of uploads were saved twice across regions, against 1% at one site.
- The SDK already dialled another relay when one took no connection. But after a refusal or a timeout it drew again among all, and so retried at the failed one a third of the time.

## Who learns of regions, and how
| Question | Chosen | Not built |
|---|---|---|
| How does a front find its region's nodes? | As before, by [the round trips of its reminders](receipts-from-nodes.md) | Names in the logged configuration. That is a new format, for the same choice |
| How does a relay find its region's fronts? | `preferred_fronts` in its file | Timing its pings. That needs no setting, but a busy front would look far, and relays would then disagree about a shard's home |
| How does a phone choose a relay? | At random for each connection, with those that failed it in the last ten minutes last | The nearest, or the last that worked. The first needs a request to every relay. The second lets relays mark a phone for good, by failing it everywhere but at one. Kotlin's client did that until its process ended |
| May some machines have no region? | No | Counting each as its own. A forgotten line would then pass the check |

The choice of relay depends only on chance and on what relays did, so it says nothing of what the phone counted.

## Spreading over fronts
| Option | Verdict |
|---|---|
| Each shard has one front of the region, as at `6e780f4e` | With one shard, one front still takes everything |
| Each relay draws a front | Two relays and two fronts collide half the time |
| **Bundles take turns** | Built. Each front then sends its own batches, but a node joins those into one round anyway |

## Distance is not failure
A front gave a batch to a second node 60 ms after it was overdue, and its first batch after 60 ms. Across regions a commit takes 144 ms, and a call that finds no idle connection 140 more. One such call passed the node over, and every batch on its way was then sent again.

| Option | Verdict |
|---|---|
| Allow a multiple of the usual commit | Slow disks at one site would slow failover too, and nothing is known before the first commit |
| **Allow two round trips to the home's farthest node**, by the reminders' times | Built. At one site nothing changes. At 70 ms a silent node costs 340 ms, where it cost 200 |

A front also keeps 16 connections open to each distant node. A node's own links to stores and keepers are kept warm by its region's traffic, and by nothing else.

## What they gained
These are single runs of `tally fleet --fronts 3` at 400 check-ins a second for 20 to 30 s, with sites 70 ms apart and no tokens. The `dev` profile ran on four cores, with the phones, of a machine whose load was 40 to 60. No promise was broken in any.

| | Each front's share | Copies saved for a check-in | Median, ms | p99 | Longest gap in receipts |
|---|---|---|---|---|---|
| `2163fe1d`, with one relay | 91, 5 and 4% | 1.030 | 269 | 1,303 | 349 |
| Regions | A third each | 1.001 | 195 | 1,208 | 383 |
| The same, with one node stopped for 300 ms of every 400, for 8 s | A third each | 1.013 | 208 | 1,227 | 419 |
| The same, with a region silent for 12 s, and back with empty disks | | | 199 | 437 | 182 |

An earlier pair, at a load of 90, had medians of 258 and 201, and p99s of 522 and 1,218. **So the p99 misses its aim of 350 ms.** Every run has some check-ins of about 1.3 s, before and after. We have not traced them, and they decide the p99 whenever they exceed one in a hundred.
The changes were not measured apart, nor at the target's rate, and the stall that one slow node caused on 31 machines has not been traced.

[The tail has since been traced](the-tail-across-regions.md).

## The round trips
This section and the next are from `6e780f4e`, which had a standby issuer and none of the two changes above.

With sites 70 ms apart the p99 was 480 ms, against an aim of 350. **That aim is still missed.** These are counted from the code.

| Step | Round trips |
|---|---|
| Storing a batch, and then committing its end | 2, and they may not overlap |
| A relay's bundle to another region's front | 1, now only while its own fail |
| A front's batch to another region's node | 1, while its own is down or late |
| A call between servers that finds no idle connection | 2 more. A node that was idle meets that on three links in a row |
| A token, which one simulated phone in sixteen fetches within its check-in | 1 and up to 100 ms; twice that through a standby. Real phones fetch days ahead |

These are single runs of `three-sites` at 70 ms, cut to 40 s at 500 a second, with the busiest node killed for 5 s. The `dev` profile ran on four cores, with the phones, of a machine whose load was 50. All 19,958 check-ins were saved in each.

| Fronts and relays | Median, ms | p99 | p99 without the fetch of tokens | The same, in the 8 s after the kill | The same, in the last 12 s |
|---|---|---|---|---|---|
| One | 226 | 499 | 466 | 618 | 266 |
| One in each region, and a standby issuer | 234 | 607 | 411 | 401 | 289 |

So the tail comes from tokens and from failover. We guess that new connections are most of the failover's part. A call that is dialling could take any connection that falls free first; that has not been tried.

## A region's loss
`lost-region` ran once, with phases of 15 s at 450 a second, on four cores of an idle machine in the `dev` profile. Of 20,214 check-ins 20,214 were saved, and the judge found no broken promise.
From the loss on, the longest gap in receipts was 102 ms. The p99 was 568 ms against an aim of 500, and 426 without the fetch of tokens.
The lost relay refused connections at once. A silent one would cost a third of the phones 3 s more.
