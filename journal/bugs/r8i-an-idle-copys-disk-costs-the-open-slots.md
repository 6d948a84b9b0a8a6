# R8i: one disk of a copy that took no upload costs the open slots

It was found in the attempt to break [R8h](r8h-a-passed-over-disk-showed-no-loss.md).

**How it showed.** A copy of a group is started, and takes no upload. One of its disks then replaces one of the group's. The group reported its open hour lost, although its two good disks held every upload that was acknowledged.
That is against P1. No number was wrong.

**Cause.** A cold start learned which generations committed something that the winner lacks, and not whether any of that was an upload. A copy that started before the group always had this effect, and since R8h one that started later had it too.

**Fix.** A disk now reports its last *vital* entry, which is a command that `StateMachine::is_vital` picks out, or a cold start that reported a loss. The aggregator picks out `Count` (and since [R8j](r8j-an-idle-copy-won-beside-a-disk-that-was-behind.md) two more), and other state machines every command.
The entry is looked for in the whole log, whether or not it is applied or known to be committed, and a checkpoint remembers it. A cold start leaves a disk out of `Loss::Of` only if both of these hold.

1. The winner's history has the disk's last vital entry, and so all its earlier ones. A disk with any upload that the winner lacks therefore names exactly the generations that it named before.
2. A majority of the group's machines have whole disks, all of whose commits the winner has. So an empty disk in its place would have shown no loss either. Without this, an idle copy's disk beside an empty one would hide what two empty disks report.

This fix did not change who wins, who is awaited or which disks are set aside. The state's watermark was not used, because it knows nothing of entries that are not applied, and also moves without uploads.

**Tests.**

- `p1_a_disk_of_a_clone_that_took_no_upload_costs_nothing`, in `attacks`, was the known issue's test, and has only lost its mark.
- `a_disk_that_adds_nothing_vital_is_no_loss_unless_an_empty_disk_in_its_place_would_be` checks both conditions. The planted bug `idle-disk-shows-a-loss` takes the fix out.
- `a_report_names_its_last_vital_entry_whether_it_is_unapplied_applied_or_only_in_a_checkpoint` checks what a disk reports.
- The aggregator's tests of its state check `is_vital` against every command that they apply.

**Cost.** A report and a checkpoint's manifest each hold one more position, so both formats have changed.

A disk that stops short of a lost generation's first upload used to raise the alarm by luck, and now says no more than an empty disk. If most disks are rolled back and the other is such a disk, it is for the witnesses and the ledger to show the loss.
If they have forgotten it too, that is [K22c](k22c-no-witness-remembers.md), as it is without the disk.

**What still counts as evidence.** The rule errs towards reporting. A disk is judged as before if it has a `Count` that the winner lacks, even one that was refused, repeated or never committed, or whose loss was reported long ago. So is one whose own cold start reported a loss.
The models in `crates/model` report no vital entry, and so do not exercise the new rule.

**Runs.** With the fix, all 20 tests of `clones` passed, two of them as known issues. So did the two `p6_` tests of `rollbacks`, the replica's `restarts`, and the unit tests of `cold_start` and of a store's reports.
The new test of `cold_start` fails with the planted bug. The test on real processes was not run again without the fix; it was expected to fail until now.

## The attempts to break it

There were two, by a reviewer and by an independent tester of rollbacks. Neither found a short release within the README's conditions. The tester found the fix incomplete, which became [R8j](r8j-an-idle-copy-won-beside-a-disk-that-was-behind.md).

**On real processes, under load.** An idle copy's disks replaced a minority of a group's in ten cases: of three and five replicas, with and without the ledger, and with cold starts before and after. No hour was lost.
In four rollbacks of which only one disk knew, and no witness, each loss was still reported.

**On real stores.** `no_mix_of_rival_disks_hides_the_loss_of_a_vital_entry_that_one_of_them_holds` grows random trees of five generations, with up to 60 leaders each, so that lineages are shortened.
It has `decide` judge mixes of three and of five of those disks. Every acknowledged vital entry that a disk has applied and the winner lacks must be named, and no disk that holds one may be left out. It passed 300 seeds, of 400 mixes each.

**What is not vital.**

- *An upload without a `Count`.* The only receipt that the enclave writes without one is `refused`, for a bad token. A repeated upload has a `Count`, so a clone that took only repeats still cost the hour.
- *A close.* A clone's close that the group lacked, once it reached the ledger, had the hour reported lost. Closes are now vital all the same.
  In `a22_a_release_that_only_a_clones_disk_holds_is_not_drawn_again` the clone also releases the hour, and the group draws no second numbers.
- *A key.* One that only the clone's disk held was logged as lost, and the group's own hour was released whole.
- *A draft* matters once it is charged, and the ledger then shows it. *`ClearWatermark`* follows the `Count` that it clears. Both were only read.
- *The ledger* takes every command for vital, and ignores `Loss`: it asks the witnesses after every cold start. This too was only read.

**The cost above was confirmed.** Two disks went over to a clone's history, and the third back to just before an upload. The cold start reported nothing. With the witnesses' registers intact the hour was reported lost,
which `f13_a_rollback_is_reported_although_the_odd_disk_stops_short_of_the_upload` checks. With all four registers emptied too, it was released short. That is K22c: no disk and no witness held anything of the upload.
Before this fix the third disk raised the alarm by luck. It cannot be told from the disk of an idle copy, so no rule can report the one and spare the other.

**A copy that takes over the group's own register** still costs the open slots when the group restarts, even on its own disks, as the operator's guide warns. Its first watermark has replaced the group's, and must stand for whatever receipts it inherited.
