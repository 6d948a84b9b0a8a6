# Earlier fault runs

This was the page on reliability until [a later one](the-fault-check-before-the-split.md) replaced it. Its figures are of older builds, most of them
without tokens or a relay.

A fault may cost time, but never a right answer. This page says how that was checked, and what was seen, bad runs
included. `make faults` and `make outside` repeat the largest part.

## What is promised, and what checks it

[The judge](../../docs/testing.md) reads what clients sent and got back. A cluster that refuses everything would satisfy much of
it, so these runs also demand **recovery** (`--recover-within 10`): with no fault in force, no group may go 10 s without
a receipt; no node may crash; and in the end every node must serve and vote again.

[A second phone, harness and judge](../../outside), written from the documents alone, check [each promise](../../outside/promises.md)
again. The results below are its: seeds 0 to 47, which is 1,541 faults on every role, under a light load of 473,291 uploads, some
hostile. **All 48 passed.** On an earlier build, seed 4 found a bug: see [the bad runs](#bad-runs).

Unless it names another commit, every figure here is of a release build of `0b57c9d`. Seeds were played on a Xeon of 32 cores. Other
runs were on virtual machines (AMD EPYC), whose speed differs by up to a factor of two, and whose fsync takes under a millisecond.

| Promise | Both judges check | Result from outside | Neither can see |
|---|---|---|---|
| P1: what is acknowledged counts exactly once | A job without noise lists each upload that counted. Every other total must match that list | Held for 416,492 saved uploads, 53,601 that were sent again, and 32,462 pieces of junk | |
| P2: ε holds, answers repeat, small cohorts are withheld | Their own arithmetic, racing and repeated requests, the noise's spread | Held for 7,424 releases, and 100,569 small cohorts | An operator who clones a group: see [the attacks](../../docs/threat-model.md) |
| P3: phones use only logged builds, jobs and models | Each upload against the final ledger. The fleet adds models and false views; the second phone, signatures and quotes | Held. No view had to be refused as false | |
| P4: one checkpoint for each size | Every checkpoint that a client accepted | Held for 6,402 signed notes | One that no client was shown |
| P5: never wrong in a partition | The same checks, through pauses and cut links | Held for 108,099 uploads sent meanwhile | |
| P6: old and empty disks catch up first; a power cut loses nothing | The same checks, through bad disks and killing everything. The fleet adds real power loss | Held for 135,538 uploads unreleased at a bad disk, and 117,986 when all was killed | An early vote that happens to do no harm: see F1 in [the accidents](../../docs/testing.md) |
| P7: nothing outside depends on one phone's counts | The size of uploads. From outside, a planted count is also sought in every file, log and link | Held; it was never found | Metrics, and sizes between servers: see [the attacks](../../docs/threat-model.md) |
| A lost majority is reported, never released short | Whole groups, or the ledger, wiped or rolled back | Held in the 9 runs that lost a group's disks | A rollback of under ten minutes' uploads, with every front restarted too: it is only marked unconfirmed |
| An account gets one token a day, and it counts once | Tokens that are spent, raced or forged | Held for 17,325 tokens used again, and 8,655 second requests | Whether the issuer can link one |
| The relay, and changes of groups, lose nothing | The same checks, through the relay and while groups are added, drained and upgraded | Held for 128,448 encapsulated uploads, and 265,110 on days of change | What a front learns of a phone |
| Restarts need no human; log and memory are bounded | The demand for recovery. The fleet adds the long runs | Held in all 48 | |

Seeds 1000 to 1024 [strike while leaders are late, fronts overloaded or weights changing](../../outside/README.md#a-run). They had 456 faults and
228,698 uploads, sent over 2.3 million times in all. **All 25 passed.**

| Promise | Result from outside | Not seen |
|---|---|---|
| A late leader's batches go to its followers, and count once | Held for 75,797 uploads in 114 spells. As each began, followers were given most of the bytes: 77% in all | Which replica opened an upload |
| An attempt that is refused as `overloaded` did not count | Held for 506 uploads that had no other answer. Copies included, 141,799 attempts were so refused | A relay's own refusals: rushes go straight to fronts. Rushes on fronts [without a gateway](#bad-runs) |
| Overload loses nothing, and no answer goes to another request | Held for 997 uploads that were copied onto full HTTP/2 connections | |
| New weights take effect when promised, through faults, upgrades and the loss of the ledger's disks | Held for 128 slots' offers, with tokens and without | Losing the fronts as well |
| With tokens, a group's weight holds all day | Held for 119 days of a group | |

[accidents.md](../../docs/testing.md) tells the stories F1 to F12 with their tests, and the planted bugs that show that the judge
can fail.

## Random schedules

```sh
tools/fault-campaign 1 240 --relay off --tokens off    # for each seed: tally fleet --workload workloads/random-faults.toml --random-faults SEED ...
```

A seed draws 1 or 2 groups, of 3 or 5; 1 or 2 fronts; checkpoints every 16 KiB to 64 MiB; and about 16 faults of every
action and role, 0.1 to 6 s long. They overlap freely, and a quarter wait for a release. The load is 500 check-ins a
second for 45 s, with 123 releases. `make test` runs a few seeds at a fifth of that rate,
and keeps load on each until it is back from its last fault.

**No run broke a promise or missed its recovery.** A run is *starved* if it acknowledged under half of its check-ins. It proves
little, and `tools/fault-campaign` does not pass it. There was time for the first seeds of each set, 188 of the 368 in `make faults`.

| Seeds, and further options | At once | Passed | Starved | Faults | Acknowledged | Recovery: median, worst | Held retries over 1 s, 5 s |
|---|---|---|---|---|---|---|---|
| 1 to 112 | 16 | 112 | 0 | 1,830 | 2,505,954 of 2,519,488 | 0.6 s, 1.5 s | 3, 0 |
| 1001 to 1032, `--lose-majority` | 16 | 31 | **1** | 571 | 639,275 of 719,982 | 2.0 s, 5.6 s | 23, 14 |
| 2001 to 2024, `--tokens on` | 6 | 24 | 0 | 453 | 521,137 of 538,765 | 0.5 s, 2.4 s | 20, 8 |
| 3001 to 3020, `--tokens on --relay on` | 5 | 20 | 0 | 489 | 437,633 of 449,554 | 0.5 s, 0.8 s | 13, 1 |
| 1 to 16, over pooled connections | 16 | 16 | 0 | 278 | 358,464 of 359,784 | 0.5 s, 1.1 s | 0, 0 |
| 4001 to 4016, `--fault-every 4`, the whole ledger rolled back by 8 s | 4, on 8 virtual cores | 16 | 0 | 131 | 355,436 of 360,251 | 0.3 s, 5.0 s | 0, 0 |

Recovery is a run's longest time without a receipt from some group while no fault was in force. The last column counts runs in which a simulator
that was short of cores held some retry back for so long: their servers met a smaller storm than real phones would make. Every run with
`--lose-majority` reported some releases lost. So did seed 4008, for 7 releases, with a front cut off until the rollback (see [the limits](#limits)). No other run did. One run of `upgrade.toml` passed too.

These were last run on `19c17c7`, before tokens and the relay, and all passed: seeds 121 to 240; 30 with `--fault-every 0.6`; 12 with
`--rate-scale 5`; 16 that roll back a whole group; and ten minutes of `long.toml`, twice.

## Losing the leader, or everything

One run of `tally fleet --workload workloads/failovers.toml`, at 3,000 a second. The figures are from the report's `gaps`.

| | Times | Shortest | Longest | Aim |
|---|---|---|---|---|
| Gap in receipts when the leader is killed (`leader-kills.toml`, [three runs](failover.md)) | 30 | under 100 ms | under 100 ms | 200 ms |
| when it is paused | 5 | 490 ms | 558 ms | under 1 s |
| when it is cut off | 5 | 472 ms | 587 ms | under 1 s |
| Everything killed: from the last process starting to a receipt | 3 | 122 ms | 254 ms | under 10 s |
| Real power loss on every machine (below): from `tally up` to a receipt | 3 | 0.5 s | 0.6 s | under 10 s |

## On separate machines

Three servers of 4 cores (a ledger replica, an aggregator and a front on each) and four witnesses, set up as in
[workloads.md](../../workloads/README.md#on-other-machines) with `workloads/steady.toml`: 3,000 a second for 120 s, from one generator of 8 cores.
Faults came from outside, by the machines' host. **No run broke a promise, and all 135 releases came in each.** In the first four rows the generator
held retries back for up to 2 to 5 s, and all but 285 of the phones without a `saved` were told that their slot had closed: an hour passes in 5 s.

| Faults | Acknowledged, of 359,896 | Gaps in receipts |
|---|---|---|
| **Network.** Each server cut off in turn; one-way cuts; one link cut; all three apart for 5 s; 25 to 45 ms of delay with 2% loss, reordering and duplicates; two witnesses cut off | 342,982 | **12.6 s** as the cut moved from server to server (see the limits); 5.0 s with all apart. No other over 0.25 s |
| **Power loss** that drops unsynced writes. Each server in turn; then all seven machines three times, and the servers once more just after they restarted | 359,513 | 0.5 s for the leader; otherwise little longer than the power was off |
| **Together**, over delay and loss: power loss during partitions, with a full disk, and with a server and a witness returning empty; a pause | 358,610 | Up to 7.7 s, while a cold start waited for a server that was cut off |
| **Disks.** 20 operations and 2 MiB a second on each server, then on all; full on one; full on all three for 12 s | 341,884 | None with one slow, but **4.7 s** with all (see the bad runs); 20.3 s with all full, since `tally up` backs off between restarts |
| On `19c17c7`: **a lost machine.** Power fails and one server never returns; `tally machine lost`; a new machine takes its name; then another loses power | 358,856 | 13.1 s, ending as the command did; 0.5 s for the later cut |
| On `19c17c7`: SIGTERM and a restart of each server, three times round | All | None over 0.25 s |

As a control, an earlier build whose log skips its fsync went through one power cut, and failed: 112 releases never came.

**With tokens and a relay**, on `862ef49`, each on a machine of its own, the rate was 1,000 a second. Beside the phones, a probe had new accounts
ask for a token, and 8 s later for another and for the first again. The second must be refused, and the first signed again.

| Faults | Acknowledged, of 119,788 | The probe's accounts | Signed before a cut, and asked again after it | Got a second token, or lost the first |
|---|---|---|---|---|
| Power loss: the issuer four times, a server, the relay, and all nine machines at once | 108,948; 9,984 were still retrying | 13,447 | 7,098 | 0 |
| Partitions and pauses of servers, issuer and relay. Power loss: all servers, and the issuer twice, once while it was cut off | All | 13,820 | 2,305 | 0 |
| Control: the issuer's fsync does nothing, and it loses power once | All | 14,128 | 973 | **973** |

The fleet's judge passed that control. Its attackers ask for a second token less than once a second, and the probe is not in this
repository. So `make test` now cuts the real issuer's power itself, just after a signature, and puts its folder back as it was last synced.
Three [planted bugs](../../docs/testing.md) show that this can fail.

## Thirty minutes at 3,000 a second

These runs are of older builds. The command is at the top of [`workloads/long.toml`](../../workloads/long.toml): `peak.toml`'s jobs for 15 simulated days, with a
fault about every 10 s. Restarts would hide a leak, so the third run has no faults, and half the length. No promise was broken.

| Run | Faults | Acknowledged | Releases | Worst recovery |
|---|---|---|---|---|
| A: seed 1, `77cb1e0` | 179 | 5,395,921 of 5,399,489 | all 1,711 | 0.7 s |
| B: seed 2, `ba44c04` with the change of `03c1714` | 190 | 5,398,445 of 5,401,517 | all 1,711 | 0.5 s |
| C: 15 minutes, `03c1714` | none | all 2,700,646 | all 902 | |

The largest sample in each sixth of a run, in MB, from the report's `footprint`:

| | A | B | C |
|---|---|---|---|
| Aggregator, memory | 213 242 211 231 293 201 | 176 236 213 227 186 211 | 129 144 147 151 148 155 |
| Aggregator, disk | 147 180 172 190 159 176 | 153 171 172 171 174 189 | 118 153 153 153 153 153 |
| Front, memory | 174 197 187 222 210 210 | 210 210 173 154 180 234 | 37 39 40 41 42 44 |
| Ledger, memory | 65 58 62 67 72 82 | 60 57 64 66 75 78 | 65 68 71 74 77 80 |
| Ledger, disk | 26 41 42 51 53 54 | 24 35 48 50 58 68 | 24 24 29 39 40 40 |

Witnesses stay at 13 MB. An aggregator levels off once its log has reached a checkpoint, but for a creep of 11 MB in six
simulated days that we did not trace. In these runs the ledger kept every release in memory, about 2.5 MB for each
simulated day. It now [reads them from disk](blobs-on-disk.md), and stayed at 63 to 69 MB from day 40 to day 120 of
such a load; only its entries still add up. Fronts follow its entries, and keep up to 256 MiB of what they have served.

## Bad runs

- **With every disk of a group very slow, receipts used to stop**, for 4.7 s above and 7.7 s in another run. That is [mended](slow-disks.md), and `tools/bars slow-disks` measures it.
- **Seed 1013 was starved**, with 49.8% acknowledged, so `make faults` would have stopped after its set. Its faults overlap for most of the run, and the simulator was up to 5 s behind. Played again with the machine to itself, it had 73%, and passed.
- **Seed 1018 from outside, as it was first drawn, fails.** Without a gateway, its front never had to shed an upload, so no fault fell. Rushes now always have a gateway, and so
  none is played without one. Seed 1015, the only other that this changed, passes in both forms.
- **One flipped bit kept a replica down for good** (seed 4 from outside, on `862ef49`). It fell in the host's note of which build sealed the
  aggregator's folder. The note then named another build, and the replica refused to start, 1,543 times. The run stopped there, so
  its totals were never judged. Since `7d2cc4a` a damaged note counts as none.
  A seed need not strike the same file again, so we also flipped such a bit by hand: the replica rejoined, and another build was still refused.
- **A phone written from the protocol's page could stop for good** (seed 1017 from outside, on `953b1dd`). It kept a token request until its day was over, the issuer
  refused it, and so every later fetch failed. Our own phone deletes such requests, but the page did not say to. Now it does.
- **One generator could not work off the backlog of a long outage.** On `862ef49` it had only 54,754 acknowledged in the network's plan and 155,103 in "together", where
  four generators had over 358,000. It now holds retries back to what it can carry out: see [the journal](../working-off-a-backlog.md). On that commit, 33 runs of the seeds were starved too.
- **Recovery is the first receipt, not the last of the backlog.** Three of the runs in the table of seeds ended with over 100 phones still retrying.
- **Rolling back every disk of the ledger** failed 3 of 16 seeds on `03c1714`, and 4 on `19c17c7`: served releases were later reported
  lost, or the ledger stayed shut. No wrong number came out. That has been [mended](refilling-the-ledger.md), and the same seeds are in the table above.
- Earlier failures that were the checkers' own are in the journal, for [the fleet](../fault-campaign.md) and for
  [the check from outside](../checking-from-outside.md).

## Limits

- **A connected majority is not always enough.** A leader drops a silent voter after 3 s. If one of the two that remain is
  then cut off, the group waits for it, even if the dropped one is back.
- **Losing most of the ledger's disks can still lose a release**, if it is on no front's disk: it was stored just before, or
  while no front was in touch, or the fronts lost their disks too. Builds must be published again. The log itself comes
  back from the witnesses.
- A cold start waits for every member, or for `tally machine lost`.
- An issuer whose disk is emptied or put back gives each account that it forgot one more token: see [tokens.md](../../docs/tokens.md).
- The long runs, and so the bounds on memory, are from before tokens and the relay.
- A seed fixes the faults, not the threads, so a failure may take several runs to show again.
- Power loss here drops whole blocks. Torn writes and flipped bits are F11's.
- No machine's real clock was skewed: test deployments take their time from a plan.
