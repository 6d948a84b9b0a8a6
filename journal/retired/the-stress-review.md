# Both cores under stress, at `259f7c71`

This was the last comparison before nodes became the default. Everything ran on loopback, on five or ten cores of a virtual machine whose host took 20% to 50% of their time.
Each figure is from one run, so compare the cores, and do not trust the times. [Deleting Raft](../deleting-raft.md) has a later comparison.

## The promises, at 3,000 check-ins a second
Five runs on nodes had 134 overlapping faults, with power cuts, old and empty disks, and sites 70 ms apart. A checker that shared no rule with ours read 666,032 saved uploads, 185,683 retried ones and 351 releases.
Every promise held, but for 90 tokens that were used twice and told `saved` twice. The generator fell behind after outages, so those runs saved only 38% to 95% of what they offered.

A lighter generator kept the rate through eight faults. Both cores saved all of about 215,000 uploads.

| In ms | Nodes | Raft |
|---|---|---|
| p50, p99 | 109, 1,253 | 213, 4,719 |
| The gap in receipts when the busiest aggregator is killed | 117 | 163 |
| When it is frozen | 150 | 650 |
| When all three are killed | 1,408 | 4,437 |
| When all four keepers are killed | 1,199 | 667 |
| When two keepers take 500 ms for a sync | 1,000 | 8,400 |

## What it found on nodes
| Finding | What came of it |
|---|---|
| Sixteen triples made no release | [Homes](../homes.md), and [reading only a shard's sections](../reading-only-a-shards-sections.md) |
| Hours were marked `unverified` though no disk could be old, in three runs of three | [Sealers accept lineage](../sealers-accept-lineage.md) |
| 22 of 300 releases were published again every ten seconds | Drafts outlived their numbers, when another triple had stored them |
| With 50,000 old entries, aggregators took 2.5 times the CPU, and Raft's 1.2 times | [Cost follows the live jobs](../cost-follows-the-live-jobs.md) |
| More late retries were refused, as 129 against 56 | [Where nodes seemed worse](../where-nodes-seemed-worse.md) |

## What it expected to break at 400 million phones
| Limit | The figure then | What came of it |
|---|---|---|
| Three regions cannot hold four keepers | Two that are down stop all receipts | [A fourth site](../regions.md) |
| The privacy budget | About twenty jobs | [Room for 200](../room-for-200-jobs.md) |
| Counting an hour | 40 µs an upload with 200 jobs, and 9 with 20: up to 72 minutes | [Two stages](../counting-in-two-stages.md), and six shards |
| The issuer | 260 million accounts, and no standby | [The issuer on the register](../the-issuer-on-the-register.md) |
| An inquiry loaded a slot's digests | 1.9 GB for each of eight lists | [Two pages](../inquiries-from-two-pages.md) |
| Each count rebuilds the day's ids | 5.8 GB and five minutes by the evening, in one shard | Shards, and the spare hour |
| Disks | 780 bytes an upload with 200 jobs, and 150 with 20 | The sizes in [the manual](../../docs/operations.md#size) |

Saving was not the limit. With 200 jobs and no tokens, a triple took about 70 µs for an upload at 12,000 a second, which was all that the generator could send.
