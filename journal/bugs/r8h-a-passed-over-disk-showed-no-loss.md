# R8h: a disk that a cold start passes over gives no evidence of a loss

**How it showed.** A group is restored from backups, and acknowledges more. Then two disks of three are put back to the history that the first restore abandoned. The third is the most advanced and lacks their commits,
so [R8](r8-an-abandoned-history-won.md)'s rule passes it over. On real replicas **no loss was reported**, although that disk proves one.

An aggregator then released the hour short if no witness showed the loss. A test of A22 played just that, and demanded a release without an upload that a clone had acknowledged.

**Cause.** R8 counted such a disk as empty for every purpose. That was needed while clocks judged a loss, since the disk has the higher number. Since [R8d](r8d-one-old-disk-after-a-slow-restore.md) the ledger's order judges it.

**Fix.** `Loss::Of` also names the generations of a disk that was passed over, if it has the winner's first start. The aggregator dismisses each that came before a start which gave up its slots, or that never reached the ledger.
Who wins, who is awaited and which disks are set aside have not changed.

A disk with another first start still gives no evidence against a majority of whole disks ([R8c](r8c-a-wipe-was-reported-twice.md)). Its history has keys of its own, which the ledger names and the winner lacks, so its slots are reported lost anyway.

**Tests.** `f13_a_disk_that_is_passed_over_still_shows_the_loss_of_its_commits`, in `replica`'s `group`, was the known issue's test. It passes with the fix, and fails with the planted bug `passed-over-disk-shows-no-loss`, which takes the fix out.

Two new tests show that R8's own case still costs no second loss. In each, a restore abandons a history, and one disk of it returns with the highest generation and is set aside.

- `p6_a_disk_that_is_passed_over_costs_nothing_more_once_its_loss_has_been_reported` has real aggregators. The cold start names the disk, and the open hour is released whole.
- `p6_one_disk_of_an_abandoned_history_is_passed_over_and_costs_no_entry` has the ledger, which ignores `Loss`.

**One test changed.** At `998b8ca` the test of A22 started two clones at once, and demanded a reported loss whichever came first. [R8b](r8b-the-test-of-two-clones-raced.md) split it, and had the half with the later clone demand a release.
That half is now `a22_a_disk_of_a_clone_that_started_later_is_passed_over_and_its_loss_is_reported`. It demands a reported loss again, and that no numbers leave. The tests of A12 and A13 pass unchanged in both orders.

**Runs.** The simulator's round `abandoned-disk` passed seeds 1 to 8, with no planted bug, both before and after the fix. With the fix, the tests of `clones`, of the replica's `restarts` and the `f13_` accidents passed, as did 200 seeds of `replicas` and 20 of `lost-majority`.

**Cost.** If a rollback on slow clocks went unreported, a disk that shows it later now costs the open slots even while it is the most advanced, as it already did otherwise. The replica's log has one more error for such a disk.

## The attempt to break it

It found no short release, and one cost that the paragraph above leaves out.

**Run.** All 19 tests of `clones` passed at `4cf20e74`, which has the fix of K22g. Two of them are known issues, and failed as expected. Three more stories were played once each on real processes, and not kept as tests.

- A clone starts after the group, logs its first watermark, and **takes no upload**. One of its disks then replaces one of the group's. The disk is set aside and the open hour is reported lost, although the two good disks hold every upload.
  By reading, that hour was released before the fix. A disk shows which generations committed something, and not whether that was an upload, so this looks just like the story of A22. That became [R8i](r8i-an-idle-copys-disk-costs-the-open-slots.md).
- The same with a clone that started before the group also lost the hour. That disk is not passed over, so the fix plays no part: it has made the two orders alike.
- A copy starts twice out of the ledger's reach, and one of its disks replaces one of the group's. The hour was released whole. But the cold start named no loss, so this story did not test the aggregator's judgement.

**Read only.** The new evidence differs from the old only if a disk with the winner's first start is passed over. That takes a history which has branched, through a second copy or a restore of most disks.
So an old, empty or damaged disk of a group that never branched costs nothing more. The fix only adds generations to `Loss::Of`, and the aggregator judges each by itself, so none can hide another.

**The test that changed** is stricter, by reading. Its faults and uploads are the same, and it still demands that the disk be set aside. It used to accept a release without upload 4, which the clone had acknowledged.
It now demands a reported loss and that no numbers leave, as the test at `998b8ca` did, so nothing can count twice. It no longer shows that a passed-over disk can cost nothing. The two new `p6_` tests show that, for a loss that was already reported.
