# The fault check before the split

This was the page on reliability until [a later check](the-fault-check-of-1fee673.md) replaced it. Its figures are from before the aggregator was
[split into an enclave and a host](../an-enclave-without-io.md).

A fault may cost time, but never a right answer. This page describes one check of that, on a release build of `b857bea`, by someone
who wrote none of the code. **In 113 runs no upload was counted twice, and no short release passed for whole. One run lost
slots needlessly, which has been [mended since](one-rollback-costs-slots-once.md).** The journal has [what the same check found an hour earlier](an-independent-fault-check.md), and
[older runs](earlier-fault-runs.md).

## How it was checked
Simulated phones, attackers and engineers recorded all that they sent and got back, while servers of every role were killed, paused, cut off,
given old or empty disks, and had their power cut. The deployment was the default, with a relay and tokens; only the second phone's schedules
sometimes turn those off. The machines were virtual (AMD EPYC), and their fsync takes under a millisecond.

Records from `tally fleet` were read by [its judge](../../docs/testing.md), and recounted by a separate script. [The second phone](../../outside) has a judge of its own.
To show that the judges can fail, twelve records were doctored, such as by dropping an upload or adding one to a total. All twelve were rejected.

The workloads were written for this check, and are not in the repository. `make faults` and `make outside` play schedules of the same kind.

| Runs | Number | Faults | Check-ins saved | Result |
|---|---|---|---|---|
| Random faults at about 700 a second, with large jobs and domains. In half, every kill is a power cut | 20 | 687 | 849,804 of 871,072 | No release lost |
| The same, and a group's disks are wiped or rolled back | 32 | 1,176 | 1,190,406 of 1,390,072 | 1,229 of 4,374 releases reported lost, all excused |
| Random faults over 18 days, so that phones need a second token | 2 | 84 | 83,001 of 86,523 | No release lost |
| Scripted rollbacks, with fronts, witnesses or the ledger out of reach | 13 | 38 | 305,691 of 342,091 | See below |
| Six-hour outages across midnight | 16 | 21 | All 172,208 | No release lost |
| Failovers at 1,200 a second; a flood of bad tokens through power cuts | 2 | 21 | All 107,990 | No release lost |
| The second phone: seeds 514, 1600 to 1608, and 16 from 601 to 623 | 26 | 690 | 255,693 of 280,468, attacks included | All passed |
| Nine separate machines: power loss and partitions, at 2,000 a second | 1 | 16 | 400,503 of 400,507 | All 109 releases came |
| Nine separate machines: wrong clocks, at 1,500 a second | 1 | 9 | All 268,923 | All 29 releases came |

In the random runs an hour passes in two seconds or less, so a short fault can use up a phone's attempts or its slot's grace. That is why fewer are saved.
In 24 of them the simulator held some retry back for over a second, so their servers met a smaller storm of retries than real phones would make.

## Promise by promise

| Promise | What was seen |
|---|---|
| A saved upload counts exactly once (P1, P5, P6) | It held wherever a majority of disks had survived, but for that one run. The script also matched over a million cohorts to the phones' raw warnings |
| Budgets hold, answers repeat, and small cohorts are withheld (P2) | It held for every release |
| Phones use only what is logged, and there is one history (P3, P4) | It held, through stale and forked views |
| A token counts once a day | Over 40,000 uploads had a missing, forged or spent token. None counted, unless its group had lost the disks that knew of the first use |
| An outage loses no phone's day | None was lost, whether the aggregators, fronts, relay, ledger, witnesses or everything was down |
| A rollback is reported as a loss, or marked unconfirmed | Three rollbacks went unseen, since the front restarted too. Their releases were marked, and lacked 581, 10,757 and 10,776 uploads. In the last two, the ledger or two witnesses had been down for two hours |
| Clocks may jump by a month | Witnesses' clocks, the ledger's and then all of them jumped, both ways. Witnessed time never jumped, and whenever it was read it was within about five minutes of the truth, and `tally status` named the wrong clocks |
| Failover is fast | Five killed leaders each left a gap in receipts of under 100 ms. Three paused ones left 530 to 560 ms |
| Restarts need no human | No node crashed. With no fault in force, the longest gap was 1.5 s, or 5.2 s after the ledger and a group were rolled back together |

On separate machines, power loss dropped unsynced writes. It struck each server, the issuer, the relay, a witness, all servers and then all nine machines.
Two came back empty, and one with an old disk. Receipts resumed about a second after the power did. Cutting off one server, or the relay from its
front, left a gap of at most 0.6 s.

## Limits
- A cold start waits for every member, or for `tally machine lost`, unless a majority of the machines have run without a restart since they caught up.
- Losing most of the ledger's disks loses any release that no front had copied.
- An issuer that loses its disk gives each account [one more token](../../docs/tokens.md#when-things-fail).

This check did not reach the phone's limit on all jobs together, which simulated phones lift; P8, or P7 beyond what clients can see; full or failing disks;
a machine's real clock; or memory over a long run.
