# R8d: after a restore on a slow clock, one abandoned disk cost the open slots a second time

**How it showed.** A group is restored on hosts whose clocks are behind, and reports the loss. It restarts with the clocks right. At a later cold start one disk of the abandoned history turns up, and the group gave up its open slots again.
Without the restart in between, the old disk would be the most advanced, and [R8](r8-an-abandoned-history-won.md)'s rule would pass it over.

**Cause.** A cold start named only the highest generation whose commits the winner lacked. The aggregator dismissed that only if its number was below that of a start that had reported a loss, and the slow clock had numbered the recovery below the abandoned history.

**A first attempt** changed the aggregator alone, so that it judged that one generation by the ledger's order. A release could then be short, because an abandoned disk hid another which showed that the recovery was itself rolled back. It was undone.

**Fix.** `Loss::Of` names every generation, on any of those disks, that wrote commits which the winner lacks. The aggregator keeps them until it has read the ledger up to its own first watermark, and then judges each.

- One that the ledger has is judged like a watermark, by [R8e](r8e-one-old-watermark-after-a-slow-restore.md)'s rule. It is dismissed if it comes before a start whose slots were given up.
- One that the ledger lacks is dismissed. A generation counts nothing until it has read its first watermark back, and the disk is older than our cold start. Whatever it inherited is named under the generation that wrote it.

The second case is why a disk's earlier generations are named too. With only its last, one that never reached the ledger could have been judged only by its number.
Who wins, who is awaited and which disks are set aside have not changed. The ledger ignores `Loss`, since it asks its witnesses after every cold start.

**Tests.** With the aggregator judging by the highest number, as it did, these two fail. They pass with the fix.

- `p6_a_rollback_costs_slots_once_although_a_slow_clock_numbered_the_recovery`, which was the known issue's test.
- `p6_an_old_disk_costs_nothing_more_although_its_last_generation_never_reached_the_ledger`.

`f13_an_abandoned_disk_does_not_hide_another_that_shows_a_new_loss` has the same story and the same demand, and its cold start now names both disks. It fails with the planted bug `old-disk-hides-a-new-loss`.
`a_loss_names_every_generation_whose_commits_the_winner_lacks_on_any_disk` shows that `decide` does name both. `f13_a_loss_that_only_a_disk_shows_outlasts_a_checkpoint_and_another_cold_start` covers the wait for the ledger.

Three other tests changed. `p6_late_evidence_of_a_rollback_costs_only_…` now demands that an old disk cause no doubt at all once the loss has been reported, and its demands on the releases are the same.
`a_disk_from_before_a_wipe_is_no_new_loss_…` demands both of the odd disk's generations where it demanded the last. The model in `histories.rs` names the generation of a real disk, since an invented one would now always be dismissed.

**Cost.** The formats of a generation's first entry, of a cold start's plan and of the aggregator's checkpoint change.

The bug also showed on real processes, in both rounds of the run `slow-restores-2`. Played again with the fix, it lost no hour to the old disk in either.

## The attempt to break it

It found no short release.

**Run.** [The model](../retired/what-a-watermark-promises.md) could not test this fix, since its witnesses always showed a loss before a disk had to. It has two more tests now.

- `f13_an_upload_on_any_disk_that_a_cold_start_met_is_counted_or_its_slot_is_given_up` empties every register at each restore, and names what two real disks hold beyond the winner. It passed 8,000 seeds.
  It fails within 300 if suspects are dismissed, if a second cold start forgets them, or if a loss in the reported generation itself is dismissed.
- `p6_no_evidence_from_before_a_reported_rollback_costs_another_slot` shows a recovered group every older disk and watermark. It fails at its third seed if suspects are judged by number. It found [R8g](r8g-a-wipe-with-an-equal-number.md).
  It leaves out a backup from before the group's first key. Such a start reports nothing, so later evidence is a first report, and can cost slots of a key that it has made since.

**Read only.** The ledger's `append` returns only what is witnessed, and a generation counts only after a witnessed checkpoint holds its first watermark. So a ledger that loses unwitnessed entries cannot hide a suspect that had counted.
The simulator's notebook compares the highest generation, as it did before.

One piece of evidence is weaker. A generation that never reached the ledger is dismissed, although its own cold start may have met a disk that showed a loss. It takes a second restore, and witnesses that have forgotten too, so it lies within [K22c](k22c-no-witness-remembers.md).

**The tests that changed** are as strict, by reading. `p6_late_evidence_…` allows doubt in one case fewer, and was seen to fail both when suspects are dismissed and when they are judged by number. `a_disk_from_before_a_wipe_…` and the other tests of `decide` still demand an exact `Loss`.
The model's random disk now names a real generation. An invented one only ever added doubt, so no check is weaker.
