# R8j: the disk of an idle copy won a cold start, if a good disk was behind

Found by an independent tester of rollbacks, in the attempt to break [R8i](r8i-an-idle-copys-disk-costs-the-open-slots.md).

**How it showed.** Replica C is down. A snapshot of the group is started elsewhere, reaches no witness, takes no upload, and is stopped. A and B go on giving receipts. Then B is given the copy's disk, and all three start.
The copy's disk won, A's was set aside, and the open hours were reported lost, although A held every upload. That is against P1. No number was wrong.

**Cause.** The copy has the highest generation, and so the most advanced log. [R8](r8-an-abandoned-history-won.md) passes such a log over only if it would undo a majority of whole disks. C knew of no commit since the snapshot, so only A counted.

**Fix.** A log that a majority of whole disks vouch for now wins against more advanced ones, if each of those

1. would undo a commit of one of those disks,
2. has no vital entry that this log lacks, and
3. lacks a vital entry of this log.

A second rule makes sure that A is heard. If a membership is from a generation that added nothing vital, and most disks have nothing of that generation, the cold start waits for every machine. Otherwise a copy that had removed its own A would excuse the real one.

The aggregator's vital commands are now `Count`, `Close` and `GiveUpDoubtfulSlots`. So a group that has only closed slots since the snapshot keeps its history too, and one that has reported a rollback does not lose to the history that it abandoned.
A copy commits neither of the two until it has taken over the register, and the witnesses then show them anyway.

**Why it is safe.** No cold start waits for fewer machines. The winner is chosen after the wait, and by the first condition two logs disagree, so every machine that is not declared lost has been heard.
That condition never holds unless the history has branched. The most advanced log holds every commit, so by the second the winner has every vital one. By the third, the only cold starts that change are those which would have discarded a vital entry.
The rule is not used while a disk hangs, since that disk could not be set aside.

**Tests.** `p1_a_disk_of_an_idle_copy_costs_nothing_although_a_good_disk_is_behind`, in `attacks`, plays the story on real processes. `a_copy_that_adds_nothing_vital_does_not_win_beside_a_disk_that_is_behind` checks each condition, and the wait.
Both fail with the planted bug `idle-copy-wins`. `no_mix_of_rival_disks_hides_the_loss_of_a_vital_entry_that_one_of_them_holds` checks on random histories that the log which is passed over has no acknowledged vital entry that the winner lacks.
The tester's own scenario was run again, and held. The models report no vital entry, and so meet neither rule.

**Cost.** No format changes. A cold start in which one disk has gone back to an earlier generation now waits even for a machine that was removed, if nothing vital has been committed in the present one. It already did so for an empty disk.

As with R8i, a loss that the witnesses have forgotten is no longer reported by luck, if every disk lacks the lost uploads.
If a disk hangs during this cold start, or no good disk knows of any commit since the snapshot, the copy still wins and the open slots are reported lost.

## The attempt to break it

An independent tester made it on real processes, under load. An idle copy's disks were put beside disks that were behind in seven cases, in groups of three and five.
In some the good disk came late, had been removed by the copy or could not dial, or machines crashed during the start. No hour was lost. In two such cases on the ledger, a revocation and a new token both stood.
In four true rollbacks in which the disk that now wins was itself old, the hour was reported lost, and never released short. The one assertion that the fix changed, of which commands are vital, was read and found as strict.

But a copy of only one disk still won. That is [R8k](r8k-an-idle-copy-of-one-disk-wins.md).
