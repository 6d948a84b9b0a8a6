# Deleting Raft

**Commit `2163fe1d` is the last with Raft.** It is also [the bridge](the-bridge.md), and has all the code and tests that this page calls gone.

## The problem
Tally had two cores, so each change was made and tested twice. Raft's recovery had to choose among disks that might be old copies, which gave [72 bug pages](segments.md), and four known issues that nodes do not have.

## Both cores on the same traffic
Nothing was measured anew for this page. In each row both cores had the same command, but the rows come from different machines and days.

| | Nodes | Raft | Commit, and runs |
|---|---|---|---|
| p99 at 1,250 check-ins a second for each core | 71, 74 and 80 ms | 98, 108 and 93 ms | `259f7c71`, three each |
| [The same, later](the-headline-on-nodes.md), on a quiet machine without AVX-512 | **157, 135 and 108 ms** | 99, 81 and 109 ms | Nodes at `06c8b130`, Raft at `259f7c71`, three each in turn |
| The median in those runs | 48, 55 and 50 ms | 53, 51 and 61 ms | |
| Refused in them, of about 100,000 | **28, 50 and 29** | 2, 0 and 0 | |
| CPU for a check-in in them | 601, 650 and 624 µs | 599, 579 and 651 µs | |
| The median, with sites 70 ms apart | About 345 ms | About 750 ms | `259f7c71`, one each, on a busy machine |
| The gap in receipts when the busiest aggregator freezes | 150 ms | 650 ms | `259f7c71` |
| Goodput at ten times the capacity | 88%, 89% and 95% | 70%, 76% and 80% | Three each, on a busy machine |
| [Late retries refused](where-nodes-seemed-worse.md), of 6,074 check-ins, when an hour lasts 5 s | 1,180 | 818 | One each. Raft closed each slot two real seconds late, which is 0.06% of a real hour |
| Three keepers restart together while the ledger can log nothing | **No receipts until that is mended** | Receipts go on | The scenario `clocks` |

We expected nodes to have the lower p99, from the first row. **They do not always.** On the second machine the nodes of `259f7c71` gave 102, 145 and 144 ms, so the difference is between machines as much as commits, and its cause is not traced.
The CPU time is the same within the runs' spread, since [the relays' TLS](where-the-time-goes.md) takes most of it. What nodes clearly gain is time across sites and after a fault, since a receipt takes two round trips where it took five, and nobody is elected.

Only nodes were run on separate machines. One triple saved 30,000 check-ins a second with 200 jobs, at a p99 of 247 ms in one site and 2,056 ms across three regions. Raft has no figure beside those.

## The options
| Option | Verdict |
|---|---|
| Keep both, and let the operator choose | Two of everything, and V8, R8l, OP82 and OP86 stay |
| Keep Raft, and take the witnesses off a receipt's path | With sites 80 ms apart its median fell from 473 ms to 136. But a rollback could then go unseen |
| Keep only a reader of Raft's folders | The counts are sealed to an enclave that only Raft's log can drive, so the reader would be most of Raft |
| **Nodes alone, with a bridge** | Chosen. A token's second use is told `saved` (D26), and a triple's lost disks cost every shard its open hours |

## What went
From `2163fe1d` to `e962a752`, 44,198 lines were deleted and 4,683 added, of which a few are other work. The Rust fell from 241,536 lines to 203,234. The enclave's part came later, and is not in these figures.

| Whole files | Lines |
|---|---|
| Raft's attacks and accidents, whose ports took their names | 11,409 |
| `lib/replica`, and with it `openraft` | 10,595 |
| `services/aggregator-host` | 8,847 |
| The model checks of restarts, and the simulator's replicas | 2,796 |
| The importer of 0.1, and watermarks, in the ledger, the keepers, their client and the configuration | 2,146 |
| Planted bugs | 927 |

An upgrade no longer makes groups, so successors went too, and with them the marks of lost machines in `moves.txt` and the front's second way to choose a server.
The model check of releases stays, since it is about the ledger and the accountant, and holds for any aggregator. The judge of histories still reads which groups are shards, so that it can judge a history of an earlier release.

## What the deletion showed
- **Tests that began with Raft hid a dead end.** If the only triple was drained and finished, `tally group add` asked for its removal, and `tally group remove` then failed with words about the topology. Beside a Raft group it never was the only one. The command now does the ledger's part, and says to add a group and repeat it.
- **The simulator's check for false damage was blind on nodes.** It looked for words that only Raft logged. It now looks for those of the stores and the ledger.
- **A setting that has lost its effect can still hold a seed in place.** The simulator drew a checkpoint size, which also decided whether a long run had a slow refill. Without that draw every seed would have had another schedule, so it is kept under its true name.
- **A front's first routes were Raft's, even to nodes.** Until it had read the configuration, it made a dispatcher for each group, which waited for a live node and did not hedge. All groups now share the nodes' dispatcher from the start.
