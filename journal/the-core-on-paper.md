# The core, before it was built

[Segments](segments.md), [the register](register.md) and [counting afterwards](counting-afterwards.md) were designed twice on paper, against `a628eab1`.
This page keeps the experiments and models that chose them. The models and the prototype were throwaway programs, and are not in the history.
`lab/model-check` now searches the real code.

## The problem
Raft's total order did two small things for us: it let a token's second use be refused at once, and it placed a slot's close.
For that, every recovery had to choose among disks that might be old copies.

## What the alternatives cost
Three cores of a busy EPYC with AVX-512 IFMA, with the servers on two, at 3,000 pooled check-ins a second.
The prototype had the real decryption, token check, table of ids and counting, and three syncing stores. It had no HTTP, TLS or ledger, so it is a lower bound.

| CPU for each check-in, µs | Aggregators | Witnesses |
|---|---|---|
| Raft, four runs | 132, 134, 121, 137 | 38, 46, 45, 38 |
| Raft, with no wait for the witnesses, two runs | 103, 109 | 4, 5 |
| The prototype of segments, four runs | 65, 66, 67, 70 | None |
| Decryption and the token alone | 31 to 44 | |

The prototype's enclave took 51 µs, its host 6, its stores 7, and counting 2.3. Its totals were exact, also with a store killed.

| p50 and p99 in ms, one run each | Sites 1 ms apart | 30 ms | 80 ms |
|---|---|---|---|
| Raft | 70, 121 | 208, 342 | 473, 803 |
| With no wait for the witnesses | 54, 110 | 83, 170 | 136, 412 |

So most of the speed was to be had without leaving Raft, and segments were reckoned to add a tenth. We left it for the sake of recovery.

## The first design, which lost
Stores were fenced by process, and a watermark went to the witnesses once a second, off the receipt's path. That costs one round trip.
Its model passed 14 configurations with 130 million states, and failed when any one of its 28 rules was taken out.

Replaying past bugs against it on paper showed two things to be worse than under Raft:
- An old disk and one more fault could lose a second's receipts. The release would be marked, but so would one after a harmless power cut.
- A node could not restart while the ledger was down.

## The second design
A receipt waits for two stores and then three keepers. That is a second round trip, and no promise gets weaker except that a token's second use is told `saved`.
Its model passed 12 configurations with 83 million states, and failed when any one of its 44 rules was taken out. It left out progress, marks, repair, keys and lying keepers.

| Shortcut | Why we did not take it |
|---|---|
| Seal from the keepers alone | Two restored keepers would shorten a release that three good stores hold |
| Give up on a silent store after a while | It may hold the only good copy |
| Let the operator hold every keeper | A restore of all his disks could then fork or strand the log |
| Keep blobs on the aggregators' disks | Losing those would lose the models and builds too |
| Count a late upload in a later hour | The phone's meter paid only for the releases that cover its own slot, so it could lose twice what it was charged |
| Six keepers, to need only three sites | With *d* down and one bad it takes 2*d* + 2. But two of the four witnesses would still share a site, so a fourth small site is needed anyway |

## What we guessed, and what came
We reckoned a median of 215 ms with sites 80 ms apart, and 9 µs of the keepers' CPU for a check-in at the peak. We expected to delete 9,800 lines and add 4,000,
and took the 140 files of tests and tools that named leaders for the main risk. [Regions](regions.md), [the fixed costs](fixed-costs.md) and [the deletion](deleting-raft.md) have what was measured.

## Counting 400 million phones, reckoned
The design of [homes](homes.md) and of [two stages](counting-in-two-stages.md) rested on this table. In a peak hour one triple takes 108 million uploads of 780 bytes.

| | Needs |
|---|---|
| Saving, at 70 µs each | 2.1 cores |
| Counting, at 12 to 40 µs each | 1,300 to 4,300 core-seconds, or 4 to 12 minutes for each of six shards |
| Rebuilding the day's ids, at 0.75 µs each | Up to 300 core-seconds. That fits in the spare hour, so no state is kept warm between slots |
| Memory | 2 GB for a shard, and 0.5 GB of batches' outlines for a node |
| Each disk | 23 MB a second written, 35 GB read, 230 GB held |
| Between regions | 175 GB, or 65 Mbit a second each way on each link |
| From the slot's end to its release | 5 s to seal, 15 for late uploads, 20 for digests and 25 to release |

It gave three limits: a large job's day sorts on one node, in nine minutes; ten triples ask the keepers for up to 3,000 commits a second; and the issuer of that time stopped at 260 million accounts.
