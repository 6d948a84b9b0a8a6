# The work that CI refused

## The problem
CI refused `b3eabffe`, and then `7c25118e`, which includes it, since five tests failed now and then. That work came after `0a02a54c`, and changed 1,192 files.
Its commits were not kept. Its last tree was, and is the commit `6e780f4e`, which is in the history and has no part in the present tree.

## What it holds
- **Features:** rollouts of models, teams, outbreak alerts, regions, a standby issuer, sums by period, `GROUPING SETS`, and SDK packages for Android, iOS and browsers.
- **Tuning:** a leaner front and relay, cryptography in lanes, and the log on disk.
- **The fault tests on nodes**, and a shorter manual.
- **Fixes**, often in the same lines as a feature.

## The choice
To land it whole would have added features that no independent test had seen, to a product with hundreds of known bugs. So `main` went on from `0a02a54c`, and each fix was written anew on it, with a test.

| Part | What was taken |
|---|---|
| Nodes | Refills that wait for puts in hand, keys and first batches; sealing after restarts and losses; copies of a triple; the disk's probe; metrics; `group give-up` |
| The ledger | Readiness with blobs; a restored entry that one witness cosigned; a weaker form of a keeper's readiness |
| Results | The mark after an outage; days that phones keep for actions; the demo's events |
| Phones | Going on to another relay |
| Tests | Waits for the planner, for keepers and for starts; Valgrind alone |

## Bugs that it shows, and that are still here
- Links between servers are plain HTTP (KD1). Nodes could give a verdict for seven days (S11).
- A replacement node cannot get an upgraded build if the ledger has lost its binary. [That is a limit](limits-that-break-no-promise.md#three-faults-from-the-refused-work), as are the keeper's readiness and the seed below.
- A keeper is ready before each writer has learnt of its restart.
- A rate for each phone-day reads high, unmarked, if apps run only with a network.
- Arithmetic on lower bounds had no mark of its own in exports and Prometheus. [It has now](bugs/ap56-a-multiple-lost-its-mark.md).
- On nodes, the simulator's seed 11615 failed there. It was not played here.

## Bugs that it shows, and that were fixed later
| Bug | Fix | Test |
|---|---|---|
| Before the first upgrade, one offer of an unendorsed build stopped shards' keys for good | A shard follows the last offered build that any endorser vouches for | `an_offer_of_a_build_that_lacks_…` in `ledger` |
| Repeated puts to a silent store could hold thousands of connections | A node has at most 128 repeats in hand | `only_so_many_puts_…` in `node` |
| A hedged answer got no second opinion at the front | It gets one, from another node than the one that gave it | `an_answer_that_comes_after_…` in `front` |
| A lagging proposer answered `/v1/unstored` for entries that it lacked, so a node could erase a draft's secret | Nodes say how many entries they have read | `a_replica_does_not_vouch_…` in the ledger's `cluster` |
| A task whose tries were slow never logged its warning | It remembers whether it has | None |

All these are from reading its changes. None was reproduced, and its changes to the console's results page were not read.

## Taking its features later
After `259f7c71`, the features were wanted after all.

| Option | Verdict |
|---|---|
| One merge | It had 321 conflicting files, of which 107 held nothing worth taking. About 1,750 lines of dropped work, in 95 files, merged with no marker beside `main`'s own solutions |
| Share it out by folder | The crates are layered, so nothing above `protocol` would compile until all below it did |
| **Piece by piece** | Chosen. Of 1,206 changed paths, 748 belonged to one of 24 pieces, 173 were shared, and 285 were dropped, with 10,400 lines |

The first two pieces had 32 conflicts in 82 files. Their two real faults had neither a marker nor a compiler's error, so the clean hunks needed the closest reading.
Eleven formats or fields clashed. For example, request 31 to the enclave and format 3 of a phone's state each meant something else in the two trees.

| Piece that was judged unfit as it stood | Why |
|---|---|
| The log on disk, 3,570 lines | It restarted in 3 s after ten years of entries. But five ways were known in which its horizon broke a promise, and it missed its aim for memory |
| The leaner relay, 3,110 lines | It cut 290 µs to 200, and a connection from 33 KB to 6, but kept only 60% of its goodput in a surge. [One loop](one-loop-for-many-connections.md) came of it |
| The tuning of nodes, 510 lines | It showed no gain |
