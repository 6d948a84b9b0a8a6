# Checking the switch to nodes from outside

Nodes became the default, sealing and repair changed, and most judges and fault tests were ported at once. So the promises were checked against clients' records,
and the changed tests were read, by a model that had written none of it. **No record broke a promise.**

## The records
The programs were the debug build of `2bb30167`. Each run was `tally fleet` with the 20 jobs of `promises/workloads/peak.toml`, for 60 s at 300 check-ins a second, under faults drawn from a new seed.
It had four shared cores of a machine whose load was 73 to 300, so its times say nothing about speed.

| Faults | Seeds | Fired | Lost slots | Unverified slots |
|---|---|---|---|---|
| Overlapping, on every role | 75106 | 22 | 0 | 3 |
| The same, and kills lose unsynced writes | 75101, 75109 | 42 | 0 | 7 |
| Sites 70 ms apart, and five roles at once | 75105, 75204 | 94 | 0 | 0 |
| Two triples, of which one loses its quorum | 75104 | 30 | 0 | 0 |
| During an upgrade, without tokens | 75103, 75110 | 45 | 0 | 3 |
| All three stores go back | 75102, 75203 | 52 | 5 | 0 |
| Keepers restart in turn, while a node and the ledger are away | 75108, 75201 | 40 | 0 | 0 |
| Keepers restart in turn, and then three or four go back with all stores | 75107, 75202 | 32 | 0 | 4 |

All 252,743 check-ins were acknowledged. 18,553 uploads were sent more than once, and 710 releases came out. The fleet's judge and `promises/check.py` passed all but the last row, which they cannot judge.
A third judge, with none of their excuses, passed 1,577,511 cases of P1 to P7 in all rows. Three rules were added to it.

| Rule | Result |
|---|---|
| Of a token's uploads on one day, exactly one counts | Held. 613 others had been told `saved` |
| Keepers that restart in turn mark nothing | Held. On `259f7c71`, seed 75001 marks four slots, and with the fix none |
| A saved upload is missing only from a release that is marked `unverified` | Held. The last row's releases lacked 847, all in marked slots. No other row lacked any |

In the other rows, each run with a marked slot had killed all keepers together. The script that draws these workloads, and the third judge, are not in the repository.

**Three first drafts tested nothing, or the wrong thing.**
- With only a node away, the old release marked nothing either, probably because its peers seal its segment within seconds. The ledger must be away too.
- At five seconds to the hour, a restore of stores and keepers was reported as lost, and no release was short. Only a backup that is newer than the last mark shows that case, so the hour is 25 s there.
- `receipts-resume` failed in two trial runs, only in seconds after the load had ended. The rule takes the load to end with the jobs, so a workload's `days` must be whole windows. The workload was changed, and the rule was not.

## The known wrong answers, at the same commit
Each script ran once, on nodes.

| Case | Result |
|---|---|
| Half of a quiet hour's 2,200 phones skip the job | 1,053 (992 to 2,510), with "48.5% answered" |
| 0.3% of phones are new; 5% lack a column that is not read | No mark, and all eight intervals hold the truth |
| A new handset | It uploads on its second day. Without the account service's word it has no token, as documented |
| Chained comparisons, quoted columns, a Delta table, a decimal comma | Refused, with the cause. Their clean forms, and a folder with a link, give the right numbers |
| A node reboots while keepers restart in turn | No mark |
| Releases that are published again | 0 of 301 |
| The fleet's judge after a restore | It passes a right run |

**False marks remain** when keepers restart together while one node is down, or just before nodes restart. The second was marked in three of four runs on a build just before this one, and three of three on `259f7c71`.
Nothing is lost, and it is now a [known issue](../README.md#known-issues).

## Are the changed tests as strict?
This was judged by reading their differences from `259f7c71`, and from `e2b93175` for the attacks and accidents.

| What | Verdict |
|---|---|
| `is_forgotten` in the fleet's judge | Stricter. The loss must be logged before the second use's count, and a token that was forgotten must then count |
| `outside/judge` | Stricter for charges, closes and good tokens. Any triple's disaster now excuses any shard's loss, since any triple stores it |
| `promises/check.py` and `play.py` | As strict. A late retry may be saved in a standstill only for a closed slot. A proposer beside a dead one must serve, and `259f7c71` never promised that it is ready |
| Eight carries for three | The bound follows the product. An event must still count once |
| The simulator | It excused short releases whether or not they were marked. Now only marked ones |
| The model check | As strict. Its exhaustive search has no lineage |
| Keepers that take 7 s, for 4.3 s | As strict. Nodes wait 6 s for them, and every assertion stands |
| Attacks, accidents, commands and fleet | Three assertions had been lost: the advice for a revoked token, a keeper that cannot write, and the day on which an upgraded shard serves. Each was put back |

`outside` no longer plays Raft. The promise checks `j2` to `j4` and `j6` play only Raft, although a triple can be removed too.

## Not checked
- 3,000 check-ins a second, release builds, separate machines, five nodes, wrong clocks, full disks, P8 and phones' meters.
- The migration from Raft, wide integers, the week of verdicts and more than a few carries have only their authors' tests.
- The attacks and accidents of nodes were compared with Raft's by name only, and not assertion by assertion.
- No part of `make promises` was played for this page, and no commit after `2bb30167`.
