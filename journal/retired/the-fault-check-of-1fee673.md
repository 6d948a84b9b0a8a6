# The fault check of `1fee673`

A fault may cost time, but never a right answer. This page describes one check of that, on a release build of `1fee673`, by someone who wrote none of the code.
**In 118 runs no upload was counted twice, no saved upload was missing from a release, and no release was lost unless most of a group's disks were.
One run failed**, because a group [could not be added](#what-failed) after the ledger had lost every disk. That has been mended since.

**That check missed many bugs**, some of which lost uploads. A later review found them, and [the journal](../README.md) has their fixes.
[The journal](../promise-checks.md) has the checks of the mended code.

An earlier check found that [one old keyring could stop a group for a day](a-keyring-older-than-its-log.md), which is mended.
The journal also has [the previous check](the-fault-check-before-the-split.md).

## How it was checked
Simulated phones, attackers and engineers recorded all that they sent and got back. Meanwhile servers of every role were killed, paused, cut off, given old or empty disks,
or had their power cut. The deployment was the default, with a relay and tokens, although the second phone's drawn schedules may turn those off. The load was 300 check-ins a second
unless the table says otherwise, and less for the second phone. The machines' fsync is fast, and all but nine runs were on virtual machines (AMD EPYC).

Records from `tally fleet` were read by [its judge](../../docs/testing.md), and recounted by a separate script. [The second phone](../../outside) has a judge of its own.
To show that the judges can fail, we doctored 14 records, such as by dropping an upload or adding one to a total. They rejected 13. The other changed a checkpoint that only an attacker had used.

| Runs | Number | Faults | Check-ins saved | Releases lost |
|---|---|---|---|---|
| [Faults around eight midnights](../../workloads/midnights.toml), while keys rotate | 12 | 374 | 341,760 of 345,280 | None |
| [Disks that are days old](../../workloads/days-old-disks.toml), or are wiped just after a rotation | 10 | 80 | 287,677 of 287,688 | None |
| One keyring is missing, damaged, older or another machine's | 22 | 135 | 489,814 of 489,826 | None |
| A cut that moves from one replica to another | 8 | 184 | 230,129 of 230,153 | None |
| Large jobs with stored chunks, across two groups, at 900 a second | 6 | 141 | 442,596 of 452,725 | None |
| Two upgrades amid faults | 8 | 233 | 229,718 of 230,153 | None |
| A whole role is down for two or three days | 6 | 18 | 132,477 of 172,526 | None |
| A group is wiped or rolled back, [once or twice](../../workloads/two-rollbacks.toml), and later one old disk returns | 20 | 149 | 547,914 of 575,433 | 235 of 1,520 |
| All of a group's keyrings, or all of its logs, are harmed at once | 4 | 4 | 73,951 of 76,572 | 40 of 352 |
| Random faults, which take most of a group's disks in four runs | 6 | 358 | 125,092 of 143,745 | 78 of 516 |
| The second phone. Seven runs cross midnights and harm keyrings | 15 | 309 | 103,469 of 114,158, attacks included | 91, after two groups lost their disks |
| Fifteen separate machines, at 800 a second | 1 | 18 | 190,136 of 191,919 | None |

An hour passes in seconds or less, so a short fault can use up a phone's attempts or its slot's grace. That is why fewer check-ins are saved than offered.
In three runs with large jobs, the fleet held some retries back for over a second, so the servers met a smaller storm than real phones would make.

Three of the workloads are linked above. The others, the recount and the script that harmed keyrings are not in the repository. The judge saw that script's harm only as a kill,
and so excused nothing, except in the four runs where we told it that the whole group's disks were harmed.

## Promise by promise

| Promise | What was seen |
|---|---|
| A saved upload counts exactly once (P1, P5, P6) | It held. The recount found each of 3.0 million saved uploads once in its release, and matched over 150,000 cohorts exactly to the phones' raw warnings |
| Budgets hold, answers repeat, and small cohorts are withheld (P2) | It held for every release |
| Phones use only endorsed builds and chips, and there is one history (P3, P4) | It held. The second phone's judge also checked the releases' quotes |
| A token counts once a day | The fleet sent over 14,000 uploads with a missing, forged or spent token. Three counted, each after its group had lost its disks. The second phone saw 39 more such cases |
| An old or empty disk catches up (P6) | It held. Each replica with a harmed keyring was ready within 3 s of being killed |
| A rollback is reported, and costs slots only once | No rollback went unseen. An old disk that returned afterwards never cost another slot |
| Restarts need no human | No node crashed. With no fault in force, a group's longest gap in receipts was 2.0 s. That leaves out the upgrades, where idle groups show gaps of up to 4.6 s |

We also read what the judges excused. Besides the losses and tokens above, 40 accounts got a second token after the issuer lost its disk, which is [mended](../bugs/k8-the-issuer-forgets.md), and one build could not be downloaded after the ledger lost its disks.
In the outages of several days, 69 of 792 releases were "not collected", and none of those had a saved upload.

## On separate machines
Each server had a machine of its own, and power loss dropped unsynced writes. It struck single servers, then whole roles, and then all fifteen machines at once.
Three came back with empty disks, two with old disks, and one with an old keyring. Receipts resumed 0.8 to 2.7 s after the aggregators had power again.
Losing, pausing or cutting off one aggregator left a gap of at most 0.9 s. All 83 releases came. Six hours were marked unconfirmed although they were whole; that mark is [gone](../bugs/k2-a-rollback-went-unseen.md).

## What failed
`outside/run 708` empties every disk of the ledger, and later adds a group. Fronts keep no copy of builds, so `tally group add` refused until the operator published the build again,
which the harness never does. Uploads went on meanwhile, and no number was wrong. Since `f8faad2` the command uses a local copy of the same build, and the unchanged seed
passed on `d3dbb9d`. The whole check was not repeated after that fix, which leaves the aggregator's binary as it was.

## What it did not reach
This check did not reach wrong clocks, full or failing disks, expired endorsements, the peak load, or memory over a long run. Nor did it reach the phone's limit on all jobs together,
P8, or P7 beyond what clients can see.
