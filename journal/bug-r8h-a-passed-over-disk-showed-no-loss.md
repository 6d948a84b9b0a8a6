# R8h: a disk that a cold start passes over gives no evidence of a loss

This bug is open.

**How it showed.** A group is restored from backups, and acknowledges more. Then two disks of three are put back to the history that the first restore abandoned. The third is the most advanced and lacks their commits,
so [R8](bug-r8-an-abandoned-history-won.md)'s rule passes it over. On real replicas **no loss was reported**, although that disk proves one.

By reading, an aggregator would then release the hour short only if no witness showed a watermark at either restore. Otherwise a witness shows the second, or the ledger holds the watermark that the recovery logged.
That is within [K22c](bug-k22c-no-witness-remembers.md), except that here the group does have the evidence. The short release itself was not played.

A disk with another first start gives no evidence either ([R8c](bug-r8c-a-wipe-was-reported-twice.md)). But its history has keys of its own, which the ledger names and the winner lacks, so its slots are reported lost anyway.

**Cause.** R8 counts such a disk as empty for every purpose. That was needed while clocks judged a loss, since the disk has the higher number. Since [R8d](bug-r8d-one-old-disk-after-a-slow-restore.md) the ledger's order judges it.

**The attempt.** `decide` also named the lacking commits of every disk that has the winner's first start, passed over or not. That is three lines, and the replicas then reported the loss.
But `a22_a_disk_of_a_clone_that_started_later_adds_nothing_to_the_count` failed, because the group reported the loss and no longer held its two uploads. It demands that just such a disk cost nothing, for the reason that [R8b](bug-r8b-the-test-of-two-clones-raced.md) gives.
So the change was undone. It may well be right, since that clone did acknowledge an upload which the release lacks. That test would then have to demand a reported loss, as its sibling does.

**Test.** `known_issue_r8h_a_disk_that_is_passed_over_still_shows_the_loss_of_its_commits`, in `replica`'s `group`, is expected to fail.
