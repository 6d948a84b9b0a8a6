# Z2: the simulator could not find R1 to R5

Found by the independent review of `998b8ca`.

**How it showed.** All but three of 10,000 seeds passed, while one lost disk could lose uploads and one hung disk could stop a group.

**Cause.** A round had at most nine faults, and service was demanded only after all had been repaired. No disk hung, no restore took time, and a cut always stopped dials both ways.
No machine was replaced or declared lost, no chip was unendorsed, and no deployment lasted over 30 hours.

**Fix.** Five more kinds of round are among the defaults.
- `long-chain` has up to sixty absences without a repair.
- `sick-minority` leaves a minority dead, with hung disks, unable to dial or unable to be dialled. It demands service throughout, and through restarts of the others, and bounds the number of cold starts.
- `slow-restore` has restores of up to 130 s, during which another replica may restart. The simulated kernel slows the reads of a snapshot's files, so this works for aggregators and the ledger too.
- `replaced-machine` has a minority die as the others restart. It is declared lost, may return on its old disks, and is replaced.
- `unendorsed-chip` restarts the others in turn beside a replacement that waits for its endorsers.

One seed in a hundred plays a *long deployment*, of three to six days. It plays the last four of those rounds and [`sick-at-a-restart`](r4b-a-restart-beside-a-hung-disk.md). There service means receipts from every group, and releases. An ordinary deployment is too short to show a stall of a minute.

## With each fix taken out
Each patch was applied in turn at `4fadce7`, and the replicas scenario played its default rounds from seed 1. Each of these seeds passes without its patch. Any change of the code or of its features gives other numbers.

| Fix | Planted bug | First seed that failed | How |
|---|---|---|---|
| R1 | `majority-goes-on-without-a-member` | 439 | Four acknowledged notes are missing |
| R2 | `winner-that-cannot-dial` | 4 | No service after the healthy replicas restart |
| R3 | `stuck-leader-stays` | 12 | No service after a restart beside an unendorsed chip |
| R4 | `hung-disk-not-noticed` | 37 | No service after a restart beside a hung disk |
| R5 | `restore-holds-up-raft` | 19 | Restores of 130 s never end |

R1 is the rarest, so its header names 2,000 seeds. `long-chain` alone caught it in 15 seeds of 60. The other half of R2's fix, which has a group remember over 256 generations, is beyond the default rounds, and only its own test catches `old-generations-forgotten`.

## The check that was wrong
About one seed in 150 of `lost-majority` failed in the replicas scenario. Seed 730040 empties two disks of three, and gives one of them an old copy before any cold start. The third lacks one note that the other two had acknowledged.
The three disks are then exactly what they would be if that note had never been acknowledged and only one disk had been emptied, in which case the scenario forbids a report. So no replica could pass both. In a deployment the witnesses reveal it.

The faults are unchanged. The check now excuses a missing note only if all of these hold, and demands everything else as before.
- Old copies left fewer than a majority of the disks empty, before the group had acknowledged any note that was sent after the loss.
- The note was sent before the loss, and acknowledged after the oldest of those copies was taken.

Seeds 730001 to 730600 of that round then passed.

## The issuer's round
Since [K8](k8-the-issuer-forgets.md) the ledger keeps copies of the register, and `issuer-power-cuts` struck the issuer alone. In six seeds it never caught `token-before-fsync`. It caught `register-not-synced` and `register-name-not-synced`
only by the demand that files get synced, which comes before any round. It now also cuts the power of the issuer and the whole ledger, sometimes while the ledger's syncs hang and with the loss of the issuer's disk.
With each of the three bugs switched on, the judge then found an account with two tokens.

**Tests.** In `tests/seeds.rs`, one for each of the five rounds, `a_deployment_of_several_days_serves_while_its_faults_last` and `a_loss_of_most_disks_is_reported_unless_old_copies_hide_it`.

**Cost.** A long deployment costs about six ordinary ones. `fleet` counts receipts and releases for whoever watches a run.

## The attempt to break it
**The changed check stands.** The old one demanded a report that no replica could make, as seed 730040 shows: it still fails with the excuse switched off.
No planted bug is aimed at this round of the replicas scenario, so one was made for the trial, in which a cold start never reports `Loss::Anything`. Of seeds 730001 to 730100, 53 caught it with the excuse, and 54 without. The only difference was 730040 itself.

Reading found three places where the check was looser than it could be. They have [since been closed](#the-gaps-that-were-closed).
- The excuse covers all notes since the oldest copy, even those that the untouched disk holds. That the best log wins is left to the rounds that spoil only a minority.
- It lasts for the round, even if the old copy is emptied again.
- As before the change, a missing note is noticed by the reads after a round, and not at its end. So a loss in a run's last round can pass. A trial that checked the receipts at each round's end failed none of the first 66 of those seeds.

The planted bug `loss-reported-twice` belongs to this round of the *deployment*. It has slots logged as `lost`, to which neither this excuse nor [Z2b's](z2b-the-judge-faulted-a-key-that-came-back.md) applies.
It is still caught: seed 120 breaks `closed-was-true` with it, and passes without it. Some 140 other seeds did not catch it.

**The new rounds reach their faults.** The logs of seeds 1 to 3 of `long-deployment` were read. They last three or six days, and all passed.
- `unendorsed-chip` came six times. In the one that was followed, the replacement said that it got no keys, and both others restarted before it was endorsed. Receipts and a release are demanded after each step, and the round fails if the replacement serves.
- `replaced-machine` came once for a group and once for the ledger. The group's machine was declared lost, returned on its old disk and was replaced, with service demanded after each step.
- `slow-restore` came twice, and both rounds were over in five seconds, so neither was much of a trial. It can slow nothing in a run that makes no snapshot, which is about one in three.
- `sick-minority` did not come. It needs 160 s of load, so it can begin only in about the first fifth of a long deployment. `--round` selects it, and the replicas scenario plays it by default.

A demand for service ends without a verdict when the load ends. A round begins only if there is load for its usual length and one stall of 60 s.

## The gaps that were closed
**The issuer's round** had become weaker: only a third of its turns crashed the issuer during a slow sync, and a deadline could end it early. It again begins with three such crashes whatever the deadline, as at `998b8ca`. The other power cuts follow.

**Upgrades with tokens** met no traffic after [K11](k11-a-token-counted-in-two-groups.md). Such a run now lasts 96 seconds and 3.75 days. In seeds 1 to 6 of `--scenario upgrade`, the new build gave 356 to 500 receipts, for about 950 check-ins.
`an_upgrade_with_tokens_meets_traffic_and_keeps_the_promises` demands some.

**A long deployment** now lasts 400 seconds. Its first lasting rounds are `sick-minority` and, if it writes checkpoints, `slow-restore`. The added time leaves the other rounds about as much room as they had. Seeds 1 to 6 passed.

**The check of a lost majority** demands four things more. Seeds 730001 to 730150 of that round passed, and `loss-never-reported` fails it.
- Old copies excuse no note that every intact disk held.
- The excuse ends if most disks are empty again before any replica has promised a new generation.
- A reported loss excuses only the notes that were sent before it. It used to excuse the whole round.
- Every replica's state is compared with the receipts at the end of each round, of any kind.

With each fix of R1 to R5 taken out in turn at `e41508c`, the default rounds failed at the same seeds as in the table above. Seeds 1 to 2,000 of the replicas scenario passed with all of them in.

**Cost.** By estimate, the mean seed takes about 15% longer.

## Three more gaps in the excuse for old copies
Only the replicas scenario has this excuse. Tracing `expect_rollback` showed three ways in which it could cover a loss that the group should have reported. All are closed.
- A round may lose a majority twice. The disks are emptied one by one, so an old copy from before the second loss granted the excuse for a moment. It was then not withdrawn, because promises from before that loss were taken for a cold start on those copies.
- An old copy may have been taken while its disk was empty. It counted as a disk with data. A copy with neither a log nor a checkpoint now counts as empty.
- The excuse ended only once a new note was acknowledged. A group that has served a read has had its chance to report the loss too, so a barrier of any process that started after the loss now ends it.

The faults are unchanged. Seeds 730001 to 730400 of `lost-majority` pass with these changes and without them, so none of them shows a gap, and the gaps were found by reading alone.
The excuse is in force in four of those seeds, and excuses notes in one: two, in seed 730040. A replay now prints that count.

An old copy in which a bit is then flipped still counts as a copy, although its replica may set it aside. The simulator cannot tell whether that bit mattered.

## The first kinds of round are drawn less often
A third of the rounds are drawn evenly from a list, which had 9 kinds at `998b8ca`. It now has 13 in the replicas scenario, and 11 in a deployment.
The replicas scenario always plays four rounds. A deployment played 3.84 on average then, in the 100 odd seeds below 200, and plays 4.03 now, in the 98 of them that are not long. The 10,000 default seeds are therefore expected to draw these numbers, which were not counted one by one.

| Rounds | At `998b8ca` | Now | Seeds that `make simulate-rounds` adds |
|---|---|---|---|
| Replicas: each of the six scripted kinds | 741 | 513 | 500, of four rounds each |
| Replicas: random ones | 15,556 | 13,846 | 500, of four rounds each |
| Deployment: each of the eight scripted kinds | 711 | 598 | 150, of several rounds each |
| Deployment: random ones | 13,511 | 13,765 | None |

To change the draw would change what every seed means. So `make simulate-rounds` plays each of those kinds by itself, in more seeds than there are rounds missing, or for random rounds in enough to make them up.
It passes `--any-peers`, so that the rounds strike the ledger as often as drawn ones do. So far only its first eight seeds of each kind have been played for replicas, and its first two for deployments. All passed.

## A second reading of those three gaps
Someone who did not write the change read it. Each part only withdraws the excuse, and none was found to fail a correct group.
- A disk with neither a log nor a checkpoint has never caught up, so the cold start counts it as empty too. The converse does not hold: a copy of a disk that was half refilled still counts as a copy, which errs on the lenient side.
- A barrier needs a quorum, as a note does. Old copies go only to a minority, which must undo nothing once the group has served.
- A second loss withdraws the excuse only while most disks are empty, and the group must then report a loss.

No test fails without these three changes. The simulator can have no unit tests, since it replaces parts of the C library, and no known seed reaches a gap.
