# The tail across regions

**Decision.** Nodes keep their distant connections warm, and a front tries a slow node again only with spare copies. The larger part of the tail was the test's own start.

## The problem
With [three regions](regions.md) 70 ms apart the p99 was 1,208 ms, against an aim of 350. Every run had some check-ins of 1.3 s. And on 31 machines the p99 had reached 7.8 s while one node's host took its cores away.

## Where the time went
The report's phases and the history, cut by the second, showed it at once. At 400 a second the p99 was 1,395 ms in the first ten seconds, and 232 and 236 in the next two tens. No upload took over 564 ms.

| Cause | How it showed | Change |
|---|---|---|
| The fleet's phones began with a front's newest checkpoint, which the relays read a third of a second later. A relay turns such a phone away, and it tries again after a second | 128 attempts were `unreachable`. 1 s and the usual 0.2 to 0.5 make the 1.3 | The set-up waits for the relays too. A real phone's checkpoint is a day old |
| A node had one idle connection to each store and keeper. Its first batches opened more, on two links in a row | Uploads of the first second had a p99 of 461 to 523 ms | Every 5 s it makes ten calls side by side to each that is distant. The same second now has 294 |
| A front took a late node to catch up by a millisecond in four, and then sent it real batches. At one site 20 ms of them show that it has not. Across regions 214 ms of them are on their way first | Bursts of 500 to 890 ms, every second or two, while one node was slow | Across regions a node stays as late as its last answer. It gets a spare copy twice a second |
| The wait before a hedge followed the latest answer of any node, and so the slow one's | Hedges after up to 575 ms, in place of 344 | It follows the quickest of the last 100 ms |

## A slow node
One node and its enclave were stopped and continued in turn, so that they ran for a third, a 26th and a 90th of the time, for 8 to 10 s each. Then the busiest node's syncs took 600 ms, and then it was frozen for 5 s.
This is one run of each release build, at 800 a second with no tokens, on four cores of a machine whose load was 25 to 45. Both saved all 55,821.

| | Before | After |
|---|---|---|
| p99 and the longest, ms | 551, 1,319 | 313, 668 |
| Uploads over 350 ms, after the first 2 s | 894 | 263 |
| The worst second's p99, with the node at a 90th | 857 | 603 |
| The longest wait for any receipt | 261 | 199 |

The first two changes act only on the first two seconds, and the last two only later. Within each pair they were not measured apart.
**We could not make one slow node stall receipts**, before or after. On the 31 machines every upload went through one front to one node, and 18% were saved twice. Both have since changed, so that episode stays unexplained, and [the next run there](on-many-machines.md) is to look for it.

## What is left
[The benchmarks](../docs/benchmarks.md#scale) have three runs at 3,000 a second.
- A batch that is on its way to a node that freezes takes about 650 ms: 344 before the hedge, and 214 at a far node. The wait allows for a new connection, which is now rare. We left it, since its cost at 30,000 a second is unmeasured.
- While a region returns, about 970 attempts fail and are repeated, and the p99 is 447 to 547 ms. We take that for its relay, to which the fleet's phones go before it has the log.

## Wrong guesses
- We took the 1.3 s for a lost packet, or a put that was repeated after 750 ms, and read the commit's path for it. The uploads' own times ruled both out in a minute.
- We expected a slow store or keeper to hold up the other nodes. It does not.
