# The accidents on nodes, and counting a running copy

## The problem
Nodes could not become the default until the fault tests that Raft groups had earned also passed on them. Someone who wrote none of the nodes ported those, and took each failure for a fault of the nodes first.

## What the port found
No release was short or wrong. The first two faults were seen in reading the tests against the code, and mended before the tests were run.

| Fault | Mended by |
|---|---|
| A node whose disk hung wrote to its peers' stores and called itself ready, so `tally status` passed with no disk to spare | It reports its own store's failure |
| Nodes that reached too few keepers blamed the ledger, and named no alert | Keepers come first among the reasons, by name |
| The segment of a machine that was declared lost and replaced stayed open until the floor rose, because nobody probed its old number. The replacement said ready, and the next stop of a machine held up releases | It is sealed at once, and no node is ready until then |
| A node that started from an old log never sealed the segment that it had opened since the backup. The floor did, and a lost segment costs every hour up to its seal, so two good hours could go with it | A process seals its node's earlier segments when its own first one opens. If it did so at every opening, two copies would seal each other for ever |
| A node that could not dial took its peers for dead, and sealed each segment that they opened: 707 in twenty minutes, with a test's short silences | A segment that opens long after its node fell silent shows that the node is alive |
| A node that was declared lost said that it waited for the ledger | It names `tally machine replace` |
| A replacement could not get an upgraded build after the ledger lost its disks | It asks the other nodes, and checks the hash |

Three failures were the tests' own: a proxy dropped the header that authenticates a keeper's answer, a reader took segments' entries for damage, and a test cut the ledger off before a returning store had been named.
`the_events_of_an_upload_that_came_too_late_` failed once in three runs, at a load of 160. Its hour lasts 0.2 s, and nodes close one slot for each round of the ledger, so they fell 33 hours behind and keys expired before their verdicts.
Closing several slots in one round would mend that, and is not built.

## Counting a running copy
The design says that a copy of the nodes is counted too. That holds if the copy dials the real stores. If a restored triple dials only itself, each side finds the other's batches missing from "every node", and logs a loss: 28 of 58 releases in one run.
Both sides reach only the keepers and the ledger.

| Option | Why not, or why |
|---|---|
| A copy gives no receipts | A restart needs no ledger, so a copy cannot always know in time. And the originals become the copy when the ledger is pointed at the restored machines, with receipts already given |
| Only refuse a copy's losses | The originals still lose each hour in which the copy saved an upload |
| Segments name their stores' addresses | A copy in another network has no address that the originals can dial |
| Counters post what they lack, and any node sends it as a blob | Up to 360,000 batches an hour, and a timeout would decide the loss |
| A copy writes to its own stores, and hands batches over afterwards | The count begins at the seal, and needs the last batch first. It would race the handover |
| **A copy writes through the ledger, and hands over only what it had** | Chosen. From the moment that it knows, its receipts are as durable as any. It costs the ledger one route, and three calls for each node in 30 s |

Only the last was built. Both tests of F15 failed before it. A finding stands while no node can be compared, or a copy would start counting whenever the originals lost power.
A copy that itself starts while they are all down, or a ledger that can dial nobody, leaves no finding, and nothing is counted until there is one. A copy gets no new keys, so it stops serving within two days.

## Tests whose meaning changed
| Test | On nodes |
|---|---|
| Second uses of a token | They are told `saved`, and the judge demands that one counts |
| A machine dies in a power cut; two disks are wiped or restored | Receipts resume, and the release is whole, where Raft waited or lost it |
| All disks are lost | The loss is logged when the slot finishes, and not at once |
| A late retry after a restore | It gets no verdict, where Raft said `closed` |
| A replacement that was declared lost | It must be stopped and replaced again, since a lost number never returns |
| A death during a release | Drafts may race, so only the revealed numbers must be one set |
| Half an upgrade | Nodes have no such state. Retiring the build is refused until the shards have switched |
| An old keyring | The key that it lacks is a logged one, since nodes fetch no others |

## Planted bugs
Seventeen were added. A build took twelve minutes that day, so they and five older ones were compiled into one build, each behind its own switch. All 22 were caught.
The patches have the same expressions, but `planted-bugs/run` has not been run on them. None is planted for a verdict from batches beyond a seal, since no code reads those.

## The workloads
Each file of `workloads/` was played on nodes, in the `dev` profile at about 120 check-ins a second, five at a time on four cores of a machine whose load was between 150 and 230. The judge found no promise broken.
The cores were starved: phones began up to 4 s late, and in the worst runs half of the check-ins were unfinished at the end. So those runs say nothing of speed.

On a quiet machine, `midnights`, `days-old-disks`, `two-rollbacks` and `failing-aggregators` then passed at their full rates, with at least 99.7% saved. [The gaps and latencies](../docs/benchmarks.md#what-a-fault-costs) are from there too.
The p99 with distant sites missed its bar. Receipts also paused for 100 to 215 ms at the start, in the 1.5 s after the kill, and when the node returned, which together may be the slowest 1%. No run without the kill was made, so that is a guess.

## A second reading
A model that wrote none of the port read the changes to existing tests from `0a02a54c` to `44eca275`, and ran nothing. No test of accidents vanished, and none accepts a short release.

| Verdict | Changes |
|---|---|
| As strict, or stricter | Second uses, deaths in a power cut, two wiped or restored disks, half an upgrade, the old keyring, and the issuer's tests on keepers |
| Weaker, but forced and within the promises | The other four rows of the table of changes |
| The same, and missing from that table | `fleet`'s two empty disks may lose nothing. The clock waits for the seals after every keeper forgets. A third store is refilled before two disks go. F11's full disk is a reserve, and real ones are left to `outages::` and `promises/`. A thawed issuer may take over again from a silent one. The checker excuses a token whose first use fell in a lost slot after the fault. The bar *three-sites* limits the p99, since there are no elections |

These were weaker without need at that commit.

| Test | What it lost | Now |
|---|---|---|
| `each_upload_counts_once_in_every_release_` | Batches may stay until hour 200, and not 50. Only digests need the week | At most three segments are left at hour 50 too |
| The simulator's `seeds.rs` | Seven rounds have a test of their own only under `raft::` | Each has a test on nodes. `slow-restore` first failed in 4 seeds of 4, by a panic of the simulator itself: near the end of the load no length of restore was left to draw. It now takes the shortest |
| `make simulate-rounds` | Its seeds moved from 10001 to 20001, with no reason given | It has the old seeds again. They were not played for this change |
| `a_groups_number_is_not_given_again_` | It runs only on Raft, though triples have numbers too | It runs on both. Any node gives a shard its key, so there the old folder may be refused instead. It never gets the old number |
| `of_an_accounts_requests_in_one_sync_` | It was deleted. Racing requests meet in one commit only by chance | 200 different requests of one account wait while the keepers are paused. One is signed, and 199 get 409 |
| `defaults::in_every_form` | Either form of an interval passes | The rule chooses the form |

## Three races in whole runs of CI
Each test assumed a state that it had not waited for. Each now waits for it, and no assertion changed. The causes are from reading one failure each.
- `keepers::f13_` stopped a second keeper and every witness before the nodes had opened segments that named the first, restarted one. Receipts then waited for the ledger. Nodes could stay unready until they have done so, which is not built.
- The ledger's `f10_` withheld an entry from keepers that were still joining, and one copied it from its peer.
- `coverage::` retried uploads before their slots had closed, so they were saved where it expected refusals.

In the next run, `a16_` found that its own edit of a store's file had changed no batch. The likely cause is a batch that was stored twice, so it now blanks the earlier copy too.
And `a1_` missed its refusal, since the node fetched the genuine build within 170 ms. It now has nowhere to keep that.
With 17 tests at once, two more failed: one sent an upload before a node knew its key, and one stopped a proposer before a new ledger had started. Those causes are inferred too.
