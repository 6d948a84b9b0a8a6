# Stated limits, and contradictions, held against the requirements

## The problem
An independent reading of `0a02a54c` listed the limits that the documents put outside the promises, and 13 places where they disagree. Stating a limit does not make it harmless.
Here each is held against the requirements, B1 to B16 of [the list](../promises/README.md#from-the-requirements). This is a reading of documents and code: no attack was run for it.

The requirements name crashes, retries, partitions, a lost minority, and stale or forked views. We read the promises of counting as holding against those, and the promises of privacy as holding against the operator too.

## Limits that break a requirement as it is worded
None of these is fixed. `known_issue_jo7_` in the witness's `network` shows the first, and `known_issue_jo8_` in `nodes` the last.

| Ids | Limit | What it breaks |
|---|---|---|
| JO7 | Three witnesses that are wiped in turn, each just after it cosigned, allow a fork | **B10, and so B4.** "Any two checkpoints of the same size are identical" has no condition. It takes an operator who cheats and three witnesses that fail him within one checkpoint, but never two at once |
| KD17, JN20 | A host that lies gets `refused` for a counted upload, and the phone carries its events | **B3, in effect.** No upload counts twice, but its events do, and one replica's host is a minority. No crash or partition causes it, and each upload is charged in full, so B4 holds |
| JO8 | One broken host can log a `close` or a `release` for any group | **B1, if a host that is taken over counts as a lost replica.** Saved hours are then reported lost. No number is wrong, and no budget is exceeded |

### What JO8 would take
It is not impossible, and no fix was built. These were weighed.

| Option | Verdict |
|---|---|
| A token for each group, which the ledger checks against a close's key | It needs one more rotation of every deployment's tokens. A host could still lose its own group's hours, and on nodes every host closes every shard |
| The enclave quotes each close | A host can start an enclave on an empty disk, which says with truth that it has nothing |
| The ledger logs a close only when most of the group's hosts say the same | This stops a false close. Hosts of earlier releases could then close nothing, and nodes would each have to count every slot |

Even the last leaves B1 broken by that host, since it can get a receipt from a copy of its enclave for an upload that it then drops. To stop that, a receipt must wait for most of the group's enclaves, and phones must be able to check it.
That is replication against liars, and a third core. The requirements ask for replicas that are lost, and the threat model lets a host drop uploads.

## Limits that break none
| Ids | Limit | Why |
|---|---|---|
| KD29 | Enclaves are emulated, so root reads counts. The trial's witnesses and endorsers are the operator's | The requirements ask for that emulation. B13 holds as far as an enclave's memory is private. Others can run the witnesses and endorsers |
| KD29, JN25 | The verifier's floors are old, and any mitigation vector but zero passes | They concern real chips only. They must be mended before any is used |
| K13 | A running clone keeps an expired key. A broken chip gets the keyring | A clone runs the endorsed build, which releases nothing without a charge. Erasure is our own promise. A broken chip is outside any design that rests on attestation |
| JO13 | The toolchain is not pinned | B8 and B16 concern the logged binary. Another compiler makes an endorser refuse, and never sign wrongly |
| JN32 | A keeper replaces entries if the log's key asks | Its witness still refuses the fork, so no phone accepts it |
| KD9 | Any engineer can retire any job, or use up the shared budget | Nothing requires walls between engineers. A retired job's data is still released, and no budget is exceeded |
| G5, X1b, X2c | A token's holder can fill disks or use up quotas. Strangers can delay downloads | These cost time. A full disk loses nothing, and a phone without a model runs no unlogged one |
| U3, U4b | The operator can thin the crowd around an upload | He may learn whose it is, but cannot read it. Epsilon holds in a crowd of one |
| JN29 | A relay can tell old apps, or guess an opt-out. A stolen recovery secret gives past tokens | None shows a count |
| U5b, U5d, H1d | A lying front can show invented numbers to a reader who leaves the check to it | The release and its charge are unchanged, and `tally release` checks them. Counts of check-ins have no quote, and are no part of a release |
| U10b | A bad build that two endorsers signed can forge numbers | The build is on the ledger, as B8 and B16 demand. Nothing can promise that logged code is good |
| X15d, Y2 | A sign-in token may stay in a browser's history. An open tab shows what takes its port | An engineer's token reads only releases, and creates only jobs that phones meter |
| K2c, K8h, K22b | A stray copy shuts out the real group or issuer | Uploads are refused, and none is wrong. Where a copy also costs saved hours, that is R8l, which breaks B1 and is listed as a bug |
| KD24 | There is one issuer | New phones wait, and keep their events |

## The contradictions
Each was settled by the stronger statement, if the code keeps it.

| | Subject | What holds |
|---|---|---|
| 1 | Revoking with two witnesses down | The stronger: [it takes effect](bugs/rs6-kd8-revocations-waited-for-the-log.md). Other changes wait |
| 2 | Probes and the gateway | The stronger: `sending::both_ways` demands both answers |
| 3 | Phones that run once a day | The stronger: they check in daily (`ph32_`). Tokens outlast a reinstall only with a vault, since nothing else survives it |
| 4 | The configuration's format | 2 |
| 5 | Charged numbers that were lost | The stronger: the release ends as `lost` on both cores. Both need `tally release give-up` |
| 6 | Stock witnesses beside ours | Both, for different deployments: `tally init` refuses a mix, and the ledger still serves one from 0.1, with one other witness |
| 7 | 95% intervals | The stronger, over all cohorts: 97% to 99% hold. In large cohorts under a power law 89% do, which is an open bug, and no lower promise |
| 8 | An upload to a retired build | The stronger: a phone keeps it until it has a verdict. Its loss was the bug JO3 |
| 9 | A relay's token | It has none. `relay_tokens` is read only so that old files open |
| 10 | Restarts in an upgrade | The stronger: one at a time. Only from 0.1, whose ledger ran Raft, do the ledger's replicas restart together |
| 11 | One size signed twice | P4 stays as it is. The exception is the open bug [JN11](bugs/jn11-one-size-signed-twice.md) |
| 12 | `saved` on nodes | The stronger, for every phone that keeps the protocol. A token's second, different upload may be told `saved` and not count, which **breaks B1 as it is worded** |
| 13 | Who runs `store` and `segment` | The ledger and nodes |

DL7 listed four false statements: that of 13, that a proposer's disk is only a cache, that a version which loses a race is logged, and that phones delete refused warnings. Other fixes had already rewritten all four.
