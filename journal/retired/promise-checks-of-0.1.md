# The checks of the promises before release 0.1

The runs and the ids are those of [`promises/`](../../promises/README.md). [A later page](../promise-checks.md) has the checks since.

All checks ran on 5 and 6 January 2027, most of them on 32 cores that were busy with other work, while fixes were still landing. **No run released an hour short, counted an upload twice or served a wrong number.** Wherever `findings` held, V8 waited at its one step.

## The last check

On 6 January 2027, with the scripts and release programs of `f74db165`, 92 runs were played once each. **90 held, V8 waited, and `powers-1` broke D30.** The load was between 44 and 172, and the nodes' disks were in memory.
In 16 runs that lose or roll back most of a group's disks, some cases of `release-arrives` were `beyond a minority`, and in 9 of them some of `token-once-a-day` too.

`powers-1` broke `api-tokens` in 2 cases of 393, and kept every other rule. In its last round the ledger's three machines and both fronts got old or empty disks, and a front then took a token whose grant had been revoked. That is [O7u](../bugs/o7u-a-revocation-was-not-logged-again.md), which was fixed afterwards.
The log has no entry for that revocation. By reading, the first round lost the entry before it was witnessed. A front gave the revocation back with its copy of the directory, but nothing logged it again, and the last round lost every copy.

| Part | Runs | Played. Seeds in bold were new | Not played |
|---|---|---|---|
| `findings` | 15 | All | None |
| `play` | 20 | All | None |
| `changes` | 13 | `every-place-vacant`; `j1-unlogged-chip`; `j1-moves-not-copied`; `j1-gone-then-served`; `vacancies` 1, 2; `site-restore`; `site-restore-early`; `called-off`; `called-off-tokens`; `remove-after-restore`; `storm` **53**; `tempest` **57** | `storm` 1, 2, 41; `tempest` 1, 2, 41 |
| `fleet` | 6 | `minority`, `power`, `rollbacks`, `ledger-disks`, `views`, `hung-disk` | `peak`, `long` |
| `aimed` | 28 | `witnesses-and-receipts`; `issuer-copies`; `issuer-and-one-copy`; `off-for-three-days`; `last-endorsed-day`; `registers` 1; `two-witnesses-down`; `served-and-then-wiped`; `copies` 1; `witnesses-in-turn` 1; `ledger-ends` 1; `ballots` 1; `powers` 1; `slow-wipes` 3; `slow-restores` 2; `empty-registers` 2; `rivals` 1; `issuer-dies-starting`; `drafts` 1; `revisions` 1; `forged-jobs`; `made-up-blobs`; `leader-ahead`; `forged-releases`; `hung-disks-are-named`; `pages`; `snarl` **27**; `sick-start` **22** | `numbers-lost-for-good`; `registers` 2 to 4; `snarl` 1 to 6; `sick-start` 1 to 4; `copies` 2; `witnesses-in-turn` 2; `ledger-ends` 2; `issuer-starts` 1 to 4; `ballots` 2 to 4; `powers` 2; `slow-wipes` 1, 2; `slow-restores` 1; `empty-registers` 1; `rivals` 2, 3; `two-issuers` 1, 2; `revisions` 2, 3; `kotlin-phones` |
| `tangle` | 6 | 1 to 5, **38** | 6 to 24 |
| `drawn` | 4 | 9201, 9202, 9204, **9411** | 9203, 9205 to 9212 |
| `loaded` | 0 | None | All |

`peak` and `loaded` need a quiet machine, so this check says nothing of 3,000 check-ins a second. `kotlin-phones` needs a build of the SDK. The others were left out for lack of time. The only later fixes are those of O7u and of O7t, which changes `tally gateway offer` alone.

`power` caught all 16 of its spoiled records. Its faults lie so close that `receipts-resume` had only 6 cases, so this run says little about how soon receipts resume. In `pages`, each of the four faults paged within 75 to 150 s.

After those two fixes, at `19953156`, another tester played 38 runs once each, at a load of 14 to 85. **37 held, and V8 waited.** They were all of `findings`; `powers` 1 and 2; `revisions` 2 and 3; `ledger-ends-2`; `ballots` 2 to 4; `issuer-starts` 1 to 4;
`two-issuers` 1 and 2; `numbers-lost-for-good`; `storm` and `tempest` 1 and 2; `site-restore`, `called-off`, `remove-after-restore` and `ledger-disks`.

## At `7d861b97`

An independent tester played 60 runs at a load of 41 to 116, and **all held**. Of these, 36 were of this list: the rest of `play`, storms and tempests, `long`, `power`, and eleven new seeds. The other 24 were new orders of faults, aimed at K2l, R8i and K22h, and are not in this repository.
A second checker, the tester's own, agreed on the 59 records that it read.

At the same time other testers tried to break the core, the clients and the operator's tools, with scripts of their own. **They found 20 bugs that no run of this list shows**, and about as many again in the fixes of those.
Two left saved uploads unreleased for good ([O21](../bugs/o21-a-needed-group-was-removed.md)), and one released a wrong quotient ([H2b](../bugs/h2b-a-quotient-of-check-ins-was-cut.md)). [The journal](../README.md#bugs) has each. So a list that holds is no proof that the promises do.

## At `7c7b7c74`

At `7c7b7c74`, with release programs of `dec86304`, whose product code is the same, 81 runs were played once each. **80 held, V8 waited, and none was broken.** The load was between 12 and 210, and the nodes' disks were in memory.
In 33 runs that lose or roll back most of a group's disks, some cases of `release-arrives` were `beyond a minority`, and in 25 of them some of `token-once-a-day` too.

| Part | Runs | Played. Seeds in bold were new |
|---|---|---|
| `findings` | 15 | All |
| `aimed`, with seeds | 31 | `empty-registers` 1, 2, **17**, **40**; `registers` 1 to 4, **37**; `rivals` 1 to 3, **29**; `copies` 1, 2, **33**; `slow-wipes` 1 to 3, **26**; `slow-restores` 1, 2, **35**; `witnesses-in-turn` 1, 2, **39**; `revisions-3`, `ledger-ends-1`, `ballots-1`, `drafts-1`, `powers-1` |
| `aimed`, the others | 13 | `witnesses-and-receipts`, `two-witnesses-down`, `served-and-then-wiped`, `leader-ahead`, `issuer-copies`, `issuer-and-one-copy`, `issuer-dies-starting`, `off-for-three-days`, `last-endorsed-day`, `forged-jobs`, `forged-releases`, `made-up-blobs`, `kotlin-phones` |
| `play` | 9 | `api`, `rollback-unseen`, `keyrings`, `gone-for-good`, `five-replicas`, `cuts`, `front-behind`, `outages`, `long-sleeps` |
| `changes` | 6 | `site-restore`, `site-restore-early`, `every-place-vacant` and the three of J1 |
| `fleet` | 5 | `power`, `rollbacks`, `minority`, `ledger-disks`, `views` |
| `tangle`, `drawn` | 2 | `tangle` **43**, `drawn` **9237** |

No other run was played at this commit. That leaves out `loaded` and `peak`, the storms and tempests, and the runs of `play` for clocks and for full, failing and rotting disks.

`power` caught all 16 of its spoiled records. The one for `receipts-resume` used to stop all receipts after 80 s, where a busy machine leaves that rule no second to judge. It now stops them at the last second that the rule must judge, which here was 62 s.
On this same record the old spoil is missed, and the new one is caught by that one second. The rule itself is unchanged. The faults of `power` lie so close that the rule judged only 7 seconds, so this run says little about how soon receipts resume.
Since then, `power` fails again unless the rule has judged a second from the 80th on. This run would fail that, and the one at `7d861b97` was not held to it.

## At `8458e5f3` and `1557d256`

The load was between 35 and 120, and the scripted nodes' disks were in memory. Every run but `peak` and those of `loaded` was played at one of these two commits at least, and neither had them all.
No run here had the fixes that came after `1557d256`, such as those of K22g, R8g, R12b, V6c and U5g.

| Commit | Played | Broken |
|---|---|---|
| `8458e5f3` | `aimed`, `tangle` and `drawn`; `findings` but for V9; `long`, `minority` and `power`; the storms and tempests, `vacancies-2` and `site-restore`; `slow-restores-3` | `slow-wipes-3`, `slow-restores-2`, `revisions-1` to `-3`, `issuer-dies-starting`, `power` |
| `1557d256` | `findings` and `play`; `fleet` but for `peak` and `long`; `changes` but for `storm-1`, `storm-2`, the tempests and `vacancies-2`; `drawn-9201`, `-9207` and `-9209`; `slow-wipes-6` and `empty-registers-3`; `aimed` but for `snarl-2` to `-6`, `sick-start-3` and `-4`, `kotlin-phones` and `pages` | `empty-registers-2`, `power` |

- D9 and B1, by `slow-wipes-3` and `slow-restores-2`. After a recovery on a slow clock, one old disk made saved hours be reported lost again. Both are fixed ([R8f](../bugs/r8f-one-old-watermark-after-a-slow-wipe.md), [R8d](../bugs/r8d-one-old-disk-after-a-slow-restore.md)), and held at `1557d256`.
- D31, by `revisions`. A front that demanded three endorsers answered 410 for a release that it later served. That is fixed ([O7p](../bugs/o7p-a-genuine-release-was-called-gone.md)), and all three held at `1557d256`.
- B2, by `issuer-dies-starting`, which was written to show [K8j](../bugs/k8j-another-issuers-unfinished-start-stops-tokens.md). It held at `1557d256`.
- D10, by `empty-registers-2`. A follower exited with status 0 while no fault was in force, and rejoined when it was started. Every other rule held.
  By reading, only SIGTERM or SIGINT ends it so, and the scenario sends neither. Other work on the machine sent SIGTERM to three stale process ids within about a second of that exit.
  The record does not have the follower's id, so that cause is likely and not proved. The run was then played a second time, and held.
- `power` kept every promise both times, but the checker missed one of its 16 spoiled records. That one stops all receipts after 80 s, and the last power cuts took so long that `receipts-resume` judged no second after 37 s.
- The first trial of `drafts-1` never reached its fault, and those of `slow-wipes` and `slow-restores` brought the old disk back too late to cost anything. Their scripts were corrected before the runs above.

Two checks whose scripts are not in this repository also held at `8458e5f3`: the Python SDK for twelve days under kills and failed writes, with 69 saved uploads, and 18 releases beside faults during large sorts and drafts.

## Earlier checks

On a quiet machine, at 3,000 check-ins a second, all of `loaded` held, and so did `peak`. These were played by the developers.

| `attacks` | `sick-disks` | `sick-clocks` | `sick-links` | `peak-changes` | `peak` |
|---|---|---|---|---|---|
| 100% saved | 100% | 99.998% | 99.976% | 99.992% | 100% |

At `4b152e23` they also played 58 runs, of which 57 held and V8 waited: `findings`, `rollbacks`, `rollback-unseen`, `leader-ahead`, `ledger-disks`, `power`, `minority`, `gone-for-good`, the issuer's runs, and some seeds of `registers`, `tangle` and `drawn`.

Three checks before that were each spread over several commits, from `21bc619b` to `38be9b6`. They broke these promises. Each bug is fixed, and its run has held since.

| Promise | Run | Bug |
|---|---|---|
| D21 | `api` | [K8d](../bugs/k8d-no-tokens-while-the-ledger-was-down.md): no tokens while the ledger was down |
| D27 | `issuer-and-one-copy` | K8b: an account got a second token, and uploaded twice |
| D25 | `long-sleeps` | K3e: a group saved nothing on the endorsements' last day |
| B2, D10, D11 | `gone-for-good`, `issuer-starts-1` | [K8f](../bugs/k8f-the-issuer-waits-for-a-dropped-replica.md): the issuer waited for a dropped replica |
| D22 | `ledger-ends-1` | [G6e](../bugs/g6e-a-backups-end-against-a-signed-entry.md): a restored ledger stopped |
| D33 | `pages`, `hung-disks-are-named` | [R4f](../bugs/r4f-the-issuers-hung-disk-went-unnoticed.md): the issuer's hung disk paged nobody |
| The bound on memory | `attacks` | [X2b](../bugs/x2b-strangers-loaded-many-large-blobs.md): strangers grew a front by 2,016 MB |

At loads of 56 to 300, `minority` and `power` each broke `receipts-resume` once, `power` missed the same spoiled record once, and `attacks` and `sick-links` each saved only half of their check-ins. At about 30, `peak` saved as few as 93.1%.
The harness was starved each time, and no limit was changed. Four scripts were wrong at first, and were corrected: `off-for-three-days`, `sick-disks`, `kotlin-phones` and `site-restore-early`. `leader-ahead` held without the fix of K2f, so it is no test of it.
