# Searching the writer's and sealer's own code

## The problem
The design's model was written apart from any code, so it could pass while the code was wrong. The real machines have far more states: stamps, retries, calls on their way, and kilobytes to copy and hash at each step.

## What made it fit
Every machine's and server's state gets a number, and each step from it runs once. The search then only looks up numbers, at 100,000 to 600,000 states a second. That was not enough.

| States, for one writer, one batch and one sealer | No faults | One keeper and one store forget | Two and two |
|---|---|---|---|
| Any reply may be lost, and a fault may come at any time | 184,639 | 5,567,527 | Not finished in 40 s |
| Lost replies are counted; faults come only just before a call; servers are sorted | 118 | 2,797 | 10,628,378 |
| And requests for promises that nobody awaits are dropped, as are repeated calls | | | 441,164 |

The second row's three changes were made together. Allowing one lost reply again takes its middle figure to 19,573.

A machine's state is opaque, so it cannot be renumbered. To swap two servers, the search replays the replies that led to that state, with the two exchanged. That fails loudly if the code treats them differently.

## Bounds
A fault is a keeper's restart, with all, some or none of its disk, or a store's loss of its last batch or of all. "Fewest" names only two stores and three keepers.

| Batches of each writer | Keepers' and stores' faults | Besides | States |
|---|---|---|---|
| 1 | 2, 2 | | 442,422 |
| 1 | 2, 2 | Fewest | 420,585 |
| 1 | 1, 1 | Two lost replies; or two sealers | 71,537; 123,124 |
| 1 | 1, 3 | Five stores | 19,243 |
| 2 | 0, 1 | | 58,738 |
| 1, then 1 | none | | 63,181 |
| 2, then 1 | none | Fewest | 214,292 |

Those take about 10 s of CPU. `make model-check` adds five cases of 1 to 36 million states. **A successor together with two keepers' faults did not finish**, nor did two batches with two of each.
Only the stories and the random schedules cover those.

Replies come back at once or never, and keepers never catch up. States are remembered by 64-bit hashes. The search shows that no sealer gets stuck, and nothing more about progress.

## Random schedules
These cover what the search leaves out: three or five whole nodes with clocks, twins, real joins, late and repeated messages, full disks, marks and floors. After the faults, a node and a keeper may stay dead.
Every live node must then give receipts, every slot finish, and new segments name exactly those who answer.

The first 120 seeds passed, and then seeds 140, 2597, 5076 and 7697 found a slot that never finished. A store had died *after* listing the only copy of a batch. The sealer was right to wait for it, but
reported only the stores that had yet to list, so nobody would have known whom to declare lost. It also stopped asking the slow keeper at that point. With both mended, 10,060 seeds pass, with 26 million
acknowledged batches. About 580 of those lie outside their seals, all in seeds that go beyond the promise, and none of them marked.

The search found no fault in the code as first written, which is why the planted bugs matter. The schedules missed one of those, `writer-seals-from-memory`, and a story catches it. The design's traces about one segment became the tests in `stories.rs`, and those about floors and seals are in
`lib/segment/tests/replay.rs`. Its traces about counting, verdicts and releases have no code to run against yet.
