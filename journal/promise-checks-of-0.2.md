# Checking the promises before 0.2

On 9 January 2027, an independent check added D71 to D76 to [the list](../promises/README.md), and played about a third of the runs that the suite has on the two cores. [An earlier page](promise-checks.md) has the checks before it.
No record shows a short release, a wrong total, a fork or a second token.

## What was broken

**D24 is broken on nodes, and stays [open](../docs/known-issues.md).** In `clocks`, three witnesses restart with clocks five hours off, and nodes give no receipt until those are mended. Raft groups go on.
It failed alike in both tries, with every node waiting for a segment, so load is not the cause. A restarted keeper counts only in a newly logged segment, and the ledger can log nothing then.
To count it sooner would give up the rule that any number of keepers may forget. The run is unchanged, and must now fail at exactly those two steps.

The same rule limits D21: with the ledger down, nodes stop once two keepers have restarted. The manual already said so.

**`two-witnesses-down` fails on both cores at `84f25458`, and is not mended.** It wants 20 new phones to seal while two witnesses are down. All 20 got no token, since the issuer then signs nothing new (D69).
So the run is out of date, and it did not show that a phone keeps its day through that outage (D21). Its other rules held. It should seal the uploads before the fault, as `keepers-apart` does.

`drawn-9923` on nodes was started twice by mistake, and both wrote one record, which could not be judged. Played alone, with the same seed and programs, it held.

No run missed a deadline for load.

## New runs, and their own mistakes

| Run | What it adds | What its drafts got wrong |
|---|---|---|
| `regions` | Each region of the example topology is lost twice, in five ways | |
| `week-away` | A late `refused` must come with every entry since the upload | |
| `keepers-restart-without-the-ledger` | The limit above | It wanted a witness to be ready before it could cosign, and receipts that the manual does not promise on nodes. The correction was reviewed |
| `outbreaks` | Planted domains must reach the webhook with their exact counts, though the receiver fails and a front loses its disk. A sync that was killed three times must equal a fresh one | Its job was invalid |
| `amendments` | Two fronts take amendments at once, under faults, while another team tries to read | Its first amendments were not accepted, and the answers were not recorded; with epsilons that fit the quota they are. The judge had no token that could read the job. It then never asked for the releases that an amendment cancels |

## The new features, tried as a user

Each was tried on `tally up` or the demo, from its author's build, by following the manual and then with bad input.

| Feature | What held | What was found |
|---|---|---|
| Teams | Races at two fronts for a quota, for a name, and of six amendments | **An amendment with no `readers` silently opened a job's past results to everyone.** A team over its quota could not amend a job to cost less. A refused token left a file behind |
| The SDK | Deadlines and cancelling in Python, also with a frozen front. In Chromium, aborting, bad rows, and two tabs that check in at once | **In a browser, a sign-in call that never returned kept the lock, so `optOut()` hung in every tab** |
| Rollouts | Bad input, repeats, rolling back, and retiring a candidate. No phone took part | `tally job amend` replaced a rollout with a plain job, after which it could be neither read nor rolled back. A candidate that apps would pass over was accepted |
| Alerts | `outbreaks`. No rise in a rate was planted | If every cohort is withheld, `tally alerts` says only that a baseline takes four days |
| Sums and copies | Weeks add up to the whole. Two syncs at once differed from a fresh one only by what was released meanwhile | |
| Grouping sets | `tally job try`, with seven forms | Two misleading notes |

What was found in teams, the SDK and rollouts was fixed, and tried again. Only a job that renews can be made cheaper while its team is over its quota. The notes on grouping sets were reworded, and the message of alerts was not.

## What was played

These 135 runs held. Two to four ran at once, with disks in memory, on 32 shared cores at a load between 20 and 185. Numbered runs had seeds outside the suite's own, but for `power-2`.
The programs were of the `dev` profile, except that all runs of `84f25458` and most of `2534d93f` used a release build. Runs that lose most of a group's disks had cases `beyond a minority`, of `release-arrives` and `token-once-a-day` only.

| Programs of | On both cores | On Raft groups | On nodes |
|---|---|---|---|
| `2534d93f` | `drawn-9921`, `every-place-vacant`, `far-13`, `issuer-copies`, `j1-unlogged-chip`, `keepers-restart-without-the-ledger`, `last-endorsed-day`, `ledger-disks`, `numbers-lost-for-good`, `regions-13`, `registers-13`, `reinstalls-13`, `retries-after-the-last-release`, `standby-13`, `tangle-25`, `tangle-26`, `v1-lost-slots-long-cut`, `witnesses-and-receipts` | `ballots-13`, `clocks`, `drawn-9922`, `failing-syncs`, `full-disks`, `issuer-and-one-copy`, `keepers-apart-13`, `late-retries-13`, `long`, `off-for-three-days`, `power-2`, `storm-13`, `tangle-27`, `v1-short-release-long-cut`, `witnesses-in-turn-13` | `disks-in-turn-16`, `keepers-without-issuer-15`, `running-copy-13`, `sites-13`, `week-away-13` |
| `5221b465` | `hung-disks-are-named`, `tempest-53` | `api`, `carried`, `configurations-13`, `copies-13`, `cuts`, `forged-jobs`, `forged-releases`, `kotlin-phones`, `made-up-blobs`, `minority`, `powers-13`, `revisions-13`, `rollbacks`, `site-restore`, `snarl-13`, `two-issuers-13`, `views` | `churn-13`, `failing-syncs`, `keepers-forget-13`, `keepers-in-turn-13`, `never-returns-13`, `outbreaks-13`, `power-2`, `stores-fill-13`, `week-away-14` |
| `afe80014` | `drawn-9923`, `hanging-syncs`, `power` | `drawn-9924`, `gateway-keys-13`, `j1-gone-then-served`, `j1-moves-not-copied`, `ledger-leader-disk-hangs`, `reinstalls-14`, `retries-after-a-rollback-13`, `rot`, `sick-start-13`, `stock-witnesses-13`, `tangle-28`, `v1-ledger-long-cut`, `v1-lost-slots`, `v1-short-release` |  |
| `84f25458` | `regions-14`, `standby-14` | `amendments-14`, `carried`, `drawn-9924`, `drawn-9927`, `far-14`, `keyrings`, `ledger-ends-14`, `outbreaks-14`, `registers-14`, `reinstalls-15`, `served-and-then-wiped`, `tangle-29`, `unseen-outages-13`, `v2-leader-disk-hangs`, `v4-leader-half-cut`, `v7-issuer-forgets`, `v9-lost-then-served`, `views` | `churn-14`, `drawn-9926`, `keepers-forget-14`, `keepers-in-turn-14`, `never-returns-14`, `sick-start-13`, `sites-14` |

At `2534d93f`, `clocks` on nodes and `v8-one-does-not-return` on Raft printed `waits`. On builds from before their features were merged, `outbreaks-1` and `amendments-1` held on Raft. `amendments-13` held on nodes, on a build with a draft of rollouts.

No other run was played. That leaves out `peak` and all of `loaded`, so this says nothing of 3,000 check-ins a second. It also leaves out `pages`, and most of `findings`, `tangle` and `drawn`.
