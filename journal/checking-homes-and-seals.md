# Checking homes and seals from outside

Raft went, counting was redesigned, and stores began to vouch for seals. So [the check of the switch](checking-the-switch.md) was repeated, by a model that had written none of it.
**No record had a wrong answer.** One rule about service failed in two runs, and is explained below. [The changed tests](what-the-ported-tests-lack.md#read-again-after-the-deletion) were read too.

## The records
The programs were the debug build of `eaf1b6c1`. Each run was `tally fleet` with the 20 jobs of `promises/workloads/peak.toml`, for 60 s at 400 check-ins a second, or 300 in the last two seeds.
Three at a time shared four cores of a machine whose load was 37 to 151. **Most were starved:** in 14 of 17, check-ins began over a second late at the p99. So they say nothing about speed.

| Faults | Seeds | Fired | Lost slots | Unverified slots |
|---|---|---|---|---|
| Two triples with three shards each, and tokens. Every role fails, and a triple loses its quorum | 85501, 85507, 85515, 85517 | 121 | 0 | 5 |
| The same without tokens, and `tally group split 3` amid the faults | 85505 | 30 | 0 | 0 |
| Three regions, 70 ms apart, are struck in turn | 85504, 85516 | 6 | 0 | 0 |
| All keepers restart together with one node, four times | 85502 | 8 | 0 | 0 |
| Two or three stores go back with all keepers | 85503, 85508 | 4 | 0 | 4 |
| Keepers restart in turn, and then go back with all stores | 85510 | 16 | 0 | 2 |
| Overlapping, on every role; with power cuts; with distant sites | 85511, 85506, 85514 | 88 | 0 | 0 |
| During an upgrade, without tokens | 85509 | 22 | 0 | 5 |
| All three stores go back | 85512 | 25 | 2 | 0 |
| Keepers restart in turn, while a node and the ledger are away | 85513 | 20 | 0 | 0 |

Of 396,191 check-ins, 367,217 were acknowledged. The rest were refused or unfinished, all in starved runs, where an hour lasted as little as 5 s. 971 releases came out, and the third judge passed 2,587,061 cases.

| Rule | Result |
|---|---|
| A saved upload is missing only from a release that is marked `unverified` | Held. Seeds 85503 and 85510 lacked 473, all in marked slots. The other two judges cannot judge those runs |
| Keepers that restart together with one node mark nothing | Held. On `2163fe1d` the same seed marks ten slots |
| Of a token's uploads on one day, exactly one counts | Held. 480 others had been told `saved` |

Where no keeper went back with the stores, each run with a marked slot had killed every server at once. No run had a slot that could not be counted, so N92 and the order in N93 rest on the tests and the simulator.
Seven trials on a build from 20 minutes earlier had no wrong answer either. The script that draws the workloads, and the third judge, are not in the repository.

## What failed
- **`receipts-resume`, in seed 85508,** only in seconds after the load had ended. The rule takes the load to end with the jobs, and this workload's `days` are not whole windows.
- **The same rule in a trial, seed 84901,** also for 17 s within the load. All stores and keepers had gone back, and two hours were logged as lost. [Nothing is saved in a lost hour](../docs/segments.md#the-ledgers-records), and receipts resumed with the next. Neither rule nor workload was changed.
- **The fleet's own judge, in every run with further shards and tokens.** It takes its list of shards from the topology, which has only the groups. So it holds the further shards to Raft's rule on a token's second use, and reports P1 broken.
  With every shard in the history's first line, `tally check` passes those records. `tally fleet` has no option for shards, so they were added to the ledgers' first configuration.

The fleet now takes its shards from the configuration. The earlier test of JN14, and its row in the known issues, are back.
