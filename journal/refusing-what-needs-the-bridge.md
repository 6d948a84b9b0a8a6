# Refusing what needs the bridge

**Problem.** Once Raft is deleted, every group in the configuration is taken for a shard. Nodes would then look for a Raft group's uploads in their stores, find none, and log its open slots as lost, which is final.
A topology of 0.1 names no core, so it too would read as nodes. An operator who installs this release too soon must lose nothing, and learn what to do.

## Where to look
| Option | Verdict |
|---|---|
| Let today's types fail to parse the old files | It writes nothing, but says "unknown field `powers`". It misses the ledger and the front of a Raft deployment from `0a02a54c` or `259f7c71`, whose files have the same fields on both cores |
| A mark that `tally migrate --finish` leaves | Deployments that always ran nodes have none, and must open unchanged |
| Refuse a ledger whose file's `first_config` has a Raft group | That stays in the file for good, after the migration too |
| **Look for the facts: in the files before a start, and in the configuration wherever it is read** | Chosen |

The files tell for `admin/`, a Raft replica, and every role that 0.1 gave settings. The ledger reads its own copy of the log without claiming the folder.
Three folders cannot tell: a ledger's empty one, a later front's, and a node's beside Raft groups. So the ledger does not take over a log whose configuration needs the bridge, and its client refuses such a configuration from an earlier ledger.

A later witness cannot tell at all, since the watermarks on its disk outlive the migration. The changelog says to upgrade it last.

## A copy that ends too soon
Every migrated log still begins with versions that have Raft groups. A first draft judged whatever the ledger's file held, so one damaged byte early in it would have kept a migrated replica down for good, with wrong advice.
The copy now counts only if it reaches its own published checkpoint. For the same reason the refusal is not latched while a replica catches up, and a node that finds a Raft group in its old copy of the configuration asks the ledger again.

## `tally migrate`
To delete it would break a script that ends with `tally migrate --finish`. It now opens the deployment, which fails with the four steps if any is left, and otherwise says that the migration is finished.

## The first start
The importer made a new ledger wait for every proposer, since one might hold 0.1's only folder. That also guards a ledger whose keepers have all forgotten, so it stays.
It needs no route of its own: it waits until it has had each peer's news, which bring that peer's log.

## The frozen fixtures
The bridge's tests made them in 367 s, with its release build of the aggregator, which has the same bytes as `259f7c71`'s. The three take 295 MB, and 5.2 MB packed.
Files that the killed commands had left half written named a temporary folder, and were taken out. The bridge changed no stored format, so its nodes need no fixture besides these.

The first test of them read the second week's estimate, and found no row: its 205 uploads are under that job's threshold of 441. It now demands the release's exact number of check-ins.

## The whole chain under load
`make upgrade-test` used to stop its load before the nine days' wait. One load now spans every step, at 48 s a day and 20 check-ins a second.
The fleets of `a628eab1` and `0a02a54c` cannot outlast a rotation of the tokens, so the bridge's plays for them, and their own SDKs check in at the end.

Each start was played once, with debug builds on four cores of an overloaded machine, against this release as it then stood. Every upload was counted once, and every release came out.

| From | By way of the bridge | Uploads |
|---|---|---|
| `a628eab1` | Yes | 23,748 |
| `0a02a54c` on Raft | Yes | 23,748 |
| `0a02a54c` on nodes | Yes, for TLS | 14,372 |
| `259f7c71` on Raft | Yes | 19,017 |
| `259f7c71` on nodes | No | 9,660 |
| `2163fe1d` on nodes | No | 9,660 |

The runs from `a628eab1` and from `259f7c71` on Raft came before the fall-back to plain HTTP and the enclave's requests for Raft were deleted.
