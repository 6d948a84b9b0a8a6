# R8: after a wipe and a slow clock, one disk of an abandoned history beat two good ones

Found by the independent review of `998b8ca`.

**How it showed.** In the simulator's seed 7918, at the time, a wiped group started afresh on a clock that was behind its old history's last cold start. One disk from that history later won a cold start, and the two good ones were set aside.

**Cause.** Generations are ordered by the coordinator's clock, and the most advanced log always won.

**Fix.** A disk counts as empty if its log is more advanced than those of a majority of whole disks, and yet lacks their commits or had another first start. Such a majority includes a good disk, and no log of the true history
could disagree so with a good disk. So the disk that is passed over is a bad one. If fewer than a majority disagree with it, the cold start waits for every machine.

**Tests.** The unit test `a_disk_of_an_abandoned_history_does_not_beat_a_majority_whose_clock_was_behind` tells that seed's story, since any change of the code changes what a seed means.
In `model`, `a_group_that_has_lost_every_disk_loses_nothing_more_to_disks_from_before` wipes every disk early in each walk, and brings old backups back under wrong clocks.
Those walks also found that a replaced process could take part in a plan until its last step, and make a good disk be set aside. Every promise is now checked before any machine begins.

**Cost.** The same disks can also mean that a majority was put back to an abandoned history, and that the odd one is right. That one used to win, and is now set aside. Only the watermarks and the witnesses then show the loss, as after any rollback of most disks.
Since [R8h](r8h-a-passed-over-disk-showed-no-loss.md), that disk shows it too.

## The attempt to break it

By reading, a majority of whole disks always includes a good one, and a later generation of the true history holds that disk's commits, so only a bad disk is passed over. The next generation is still numbered above the abandoned one.

An independent review played 150 new seeds of `lost-majority`, and one failed, for another reason. It emptied two disks, and then gave one of them an old copy. That is a rollback, which no replica can see and the watermark is there to find.
The `replicas` scenario has no watermark, and is wrong to demand a report there.

A later review added hung disks and copied logs to the walks that wipe every disk. 20,000 new walks each of three and five machines, and 4,000 each of four and seven, lost nothing.
