# K5, R7: a good disk that proved a loss was set aside, and the release was short

Found by the independent review of `998b8ca`.

**How it showed.** Two of three disks went back while the third machine was off, and the front restarted. The third returned, saw that the group lacked its entries, and set its
disk aside. Hour 1 was released with 20 of 30 acknowledged uploads.

**Cause.** The group had no record of those receipts outside its disks, and the returning replica told nobody what it had seen.

**Fix.** The group no longer needs that replica's word. [Its watermark at the witnesses](k2-a-rollback-went-unseen.md) shows the loss before it counts anything.

**Test.** `f13_a_rollback_of_two_disks_is_reported_though_the_good_one_is_away_at_first`, in `accidents`.

**Cost.** That of K2. The slots are reported lost, although one disk had their uploads.

## R7: two empty disks were not reported

**How it showed.** In the simulator's seed 6238, at the time, two disks were wiped and the third was old. It was from when one of the wiped machines had been removed, so that one was not awaited, and no loss was reported.

**Cause.** A cold start believed the memberships of fewer than a majority of whole disks.

**Fix.** Unless a majority of whole disks has answered, it waits for every machine. One that is no member and is then declared lost does not count towards a loss, since the members hold all that was committed without it.

**Tests.** `two_empty_disks_are_reported_although_the_third_is_from_when_one_had_been_removed`, in `replica`'s `group`, tells that seed's story, since any change of the code changes what a seed means.
`f8_two_wiped_disks_lose_nothing_if_one_machine_had_been_dropped_and_is_still_away` now demands the wait too, and still that nothing is lost.

**Cost.** With one machine of three dead, replacing another's disk needs `tally machine lost`. If the third disk is old as well, only the watermark shows that.

### The attempt to break R7's fix

By reading, a machine that is no member and is declared lost can hide a loss only if a disk that answers is an old copy. The changed test of F8 is as strict: it adds a demand for the wait, and ends as before.
The seeds of `lost-majority` that were played are in [R8's page](r8-an-abandoned-history-won.md).

## The attempt to break it

For K5, its test was run again, and the order in which the good disk and the witnesses' evidence arrive was checked by reading: either reports the loss, and only once. Nothing broke.

The fix broke the setting-up of `a_stale_or_empty_disk_does_not_bring_back_a_declaration_of_loss`, in `model`, which had a replacement cold-start beside one whole disk. The replacement now joins through the leader.
The test demands the same at its end, and still fails if a restart keeps a declaration.

## The good disk is now awaited

[A cold start that does without a machine asks the witnesses first](../retired/a-cold-start-consults-the-witnesses.md), so K5's story loses nothing. Its test is now `k5_a_rollback_of_two_disks_loses_nothing_though_the_good_one_is_away_at_first`.
