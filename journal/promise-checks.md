# Checking the promises after 0.1

Release 0.1 was followed by verdicts on late retries, carried events, sampled jobs, probes, keepers and one logged configuration. A tester who wrote none of them added their
promises to [the list](../promises/README.md) as D42 to D57, and played it. [An earlier page](retired/promise-checks-of-0.1.md) has the checks before 0.1.

## What was found

**One promise was broken, and is fixed.** In `carried`, six uploads were told `closed` although no slot was lost (D47), one of them after `saved`. All six answers came 0.3 to 0.4 s after the
midnight at which their key expired: the group had forgotten the day's ids, and still answered. `far-6` had one more. No count was wrong. Neither of the other two judges had a rule for it.
Since `47527905` such an upload gets no receipt. It is a race, so that `carried` and `far-3` held afterwards is weak evidence, and the fix has a test of its own.

**No scripted run could start.** A helper that came with the configuration had the name of the function that sets up each machine, so 15 runs failed within two seconds. `make test` does not run this folder.

## Changes to the existing runs and rules

- That helper was renamed. Nothing else had to be ported, and no limit, seed or timing was changed.
- `powers` and `revisions` had been rewritten for the configuration by its author. They were read against the old ones: each still demands the exact set of working tokens, and that no other ever works.
- `good-token-taken` had been changed to allow a late `refused`. It then let a refused upload count if its group had lost its disks, which would count its events twice. `verdicts-are-final` has no such excuse.
- The fleet's totals now follow held-back sections and draws, which no earlier workload here had.

## The new checks, and their own mistakes

For D42, twelve devices run the SDK's Python library for six days. They reinstall up to twice a day, with the vault, with a new account, or with a clock 30 hours slow. The rule adds up the exact cost of all that a device sent,
and converts epsilon with code of its own. The second phone could not stand in, since it would test only itself. Releases cannot show one device's overspending, so the cells come from the SDK's history, and only
the number of uploads is checked against the log. With `reinstall-gets-a-second-narrow-budget` planted in the SDK, all six devices that reinstall broke the rule, at 1.28 to 1.90 times the budget.

These first drafts failed by their own fault, and were corrected:

| Run | The mistake |
|---|---|
| `late-retries-1` | It sent each phone's newest upload where it meant the expired one. It also had three rounds, and now has two, for time |
| `configurations-1`, `gateway-keys-1` | Their jobs were invalid, so they did not start. Then one read today's weight for the pending one, and did not publish the lost build again (B16). The other insisted on `gateway offer` while it kept a front down |
| `keepers-apart-1`, `stock-witnesses-1` | They expected receipts after a cold start with every witness down. The architecture says that it waits for its nonce. They now demand that, and `docs/witnesses.md` says it too |
| `storm-74` | `closes-count-uploads` took a close's count for all its slots, and the protocol says each. The same record passes the corrected rule |
| `far-6` | It passed, wrongly: `closed-only-if-lost` was excused by a rollback that came later. That excuse is gone |

## What was played

On 8 January 2027, with debug programs, three runs at a time on six shared cores, and the nodes' disks in memory. The machine's load was between about 40 and 370. No failure was due to that.
Some runs that lose most of a group's disks had cases `beyond a minority`, of `release-arrives` and `token-once-a-day` only. All records were judged again by the final rules.

| Programs of | Held | Broken |
|---|---|---|
| `6bcdb54a`, before probes | `views`, `ledger-disks`, `rollbacks`, `api`, `powers-21`, `revisions-22`, `ballots-23`, `witnesses-in-turn-24`, `ledger-ends-25`, `registers-26`, `drafts-27`, `issuer-starts-28`, `v1-ledger`, `v9-lost-then-served`, `served-and-then-wiped`, `site-restore`, `remove-after-restore`, `called-off`, `retries-after-a-rollback-1`, `configurations-3`, `gateway-keys-3`, `stock-witnesses-3`; `reinstalls-1`, with a draft of the SDK's vault | `carried`, `far-6`, and the five drafts above |
| `eec7f993`, with the vault and consent | `reinstalls-2`, `snarl-33`, `tangle-35`, `storm-74`, `drawn-9603`, `leader-ahead`, `rollback-unseen` | None |
| The servers of `47527905`, with probes and the fix; the SDK of `eec7f993` | `carried`, `late-retries-2`, `v6-group-behind`, `unseen-outages-2`, `outages`, `configurations-2`, `stock-witnesses-2`, `two-witnesses-down`, `keepers-apart-2`, `far-3`, `gateway-keys-2`, `retries-after-a-rollback-2`, `reinstalls-3`, `witnesses-in-turn-1`, `front-cuts`, `powers-2`, `rolling-restarts`, `v5-slow-ledger-clock`, `minority`, `clocks`, `copies-31` | None |

No other run was played. That leaves out `peak` and all of `loaded`, so this says nothing of 3,000 check-ins a second. It also leaves out `power`, and so its 16 older spoiled records (the three new ones were caught in the record of `carried`), as well as `long`, `pages`, `kotlin-phones`, the tempests, the runs for full, failing and rotting
disks, and most of `findings`. Probes were played only under a fast clock. The stock witnesses were the check's own, and not `litewitness`.

## The ledger without Raft, and nodes

Later that day, a tester who wrote neither added D58 to D64, and made this folder play either core. The 28 records hold 166,000 uploads. None shows a short release, a wrong total or a fork.

**D47 was broken on nodes, and is fixed.** In `retries-after-a-rollback-34`, two saved uploads were later told `closed`, though their slot was not lost. Most stores had gone back to before its digests, and no release
needed the slot any more, so no loss was logged. `retries-after-the-last-release` was written to repeat that, and all its 12 retries broke the rule. Since `8fb7e25e` they get no receipt.

**A running copy of the nodes costs hours.** The design meant both to be counted. In `copies-33` neither triple can reach the other's stores, and 28 of 58 releases never came. The losses were logged, and nothing was short.

| Change to the checks | Why |
|---|---|
| On nodes, `saved-counts-once` lets a saved upload be missing if another with its token counted that day in no later slot, or lay in such a slot that was lost. `token-once-a-day` goes by counts alone there | The one change of promise. The record of `power`, spoiled so that neither upload counts, or both, is caught |
| On nodes, a scripted fault aimed at the leader strikes the node that is saving most | There is no leader |
| `v8-one-does-not-return` may wait only with Raft | Nodes must go on |
| The log's readers hash segments' entries, and do not decode them | The first tries of `never-returns-1` and `keepers-forget-1` crashed on them |
| `drafts` demands that one keeper alone is asked to vote under the new ballot | Its port to proposers had a guard that was already true. `drafts-35` ran with that one |

The programs were of the `dev` profile, two runs at a time on four shared cores each, with disks in memory and a load between 30 and 170.

| Programs of | Held with Raft groups | Held on nodes | Failed on nodes |
|---|---|---|---|
| `a0deff09` | `ballots-31`, `ledger-ends-32` | `sites-1`, `churn-1`, `never-returns-1`, `stores-fill-1`, `keepers-forget-1`, `copies-33` | |
| `36df6d02` | `ledger-disks`, `drafts-35`, `drafts-36`, `v4-leader-half-cut`, `v5-slow-ledger-clock`, `retries-after-the-last-release` | `drawn-9702`, `one-proposer`, `late-retries-37`, `rot` | `retries-after-a-rollback-34`, `retries-after-the-last-release`, `power` |
| `b90f4420` | `drawn-9703` | `keepers-forget-2`, `drawn-9705`, `registers-39` | |
| `0176036b`, with the fix | `gone-for-good` | `retries-after-the-last-release`, `churn-2`, `never-returns-2` | |

`power` passed both judges, and then failed its own test. Its last power cuts took almost 4 s in place of one, which left `receipts-resume` no late second to judge. It was not played again, and four of its 21 spoiled records were not tried.
In it and in `drawn-9702`, the fleet's faults for a leader struck the last node, and not the writer.

No other run was played, so nothing here is above 250 check-ins a second. That also leaves out distant sites, `clocks`, keepers apart, stock witnesses, an operator's changes, and `retries-after-a-rollback-34` after the fix.

## After the links became TLS
On a machine at a load of 50 to 150, 30 runs held, six of them on nodes. *power* failed on both cores, and no upload or number was wrong in either.

| Run | How it failed | Cause |
|---|---|---|
| *power* | Its doctor said that the run proved too little. The 22 other spoiled records were caught | The last power cut, of one second, was undone 5 s late, so no late second was left to judge |
| *power*, on nodes | `receipts-resume`, at 38 s | The fleet records a fault once it has struck. Receipts stopped when that cut was due, at 37.7 s, and it was recorded at 40.5 s. The rule allows two seconds |

Both were played with debug programs, and neither was played again. No limit was changed.

The history now says how long each fault took to strike, and `receipts-resume` counts it as in force from its first blow. Someone who did not write that read it: the rule judges fewer seconds, all of them under a fault, and losses keep their time.
The first failure needs no fix. A run whose machine is too busy to leave a late second to judge has proved too little, and says so.

## The first bugs' scripts, played again
The 142 scripts that first showed the bugs of `0a02a54c` were played on `aff0fa36`. 128 passed as they were. AN14 ended in an error at a load of 140, when its job missed eight hours, and passed when played again.
CN15 lacked `pyarrow`, and passed with it. The other twelve relied on something that a fix had changed. Their adapted copies passed, and each showed its bug on `0a02a54c`.

| Scripts | What the copy does otherwise |
|---|---|
| AP5, AP11 | It finds the history in a file for each upload. AP11 accepts an entry that says that it is damaged |
| PH9 | It passes over two files that no longer exist. Their successors are empty, so cannot be cut short |
| KD6, RC1 | It accepts a phone that seals nothing for a lost hour |
| OP6, PH3 | It goes on when `group remove` is refused |
| RS1, RS2, RS3 | It takes the step that the status names: `group rebuild`, a new rotation, or `refill-ledger` |
| RS13 | It accepts a status that fails and names the witness |
| LG12 | It lets witnessed time wait |

A second reader found AP11's and LG12's copies looser than their promises need. In a later hour, RC1 did not show on `0a02a54c` for that reader, in either form.

The six rehearsals of `make upgrade-test` were played on `aff0fa36` too. Four passed. At a load of 140, `0.1-tls` and `0a02a54c-raft-tls` ran out of load before their restarts were done, and so failed, with no promise broken.
