# R8b: the test of two clones' disks failed one time in four

**How it showed.** `a22_a_cold_start_from_the_disks_of_two_clones_counts_nothing_twice` takes about four seconds. On a loaded machine, 3 runs of 12 were still running after 20 seconds, and were stopped.
The group had started, and had reported no loss, which the test waits for.

**Cause.** The test started a group and its clone at once, so either could get the later generation. It then gave the group one of the clone's disks. In all three runs the clone had started a few milliseconds later.
Since [R8](r8-an-abandoned-history-won.md), a disk that would undo two whole disks counts as empty, so that one disk from an abandoned history costs nothing. A later clone's disk looks just the same.

The system is right, and R8 records this cost. To report a loss there would let one bad disk cost the open slots, against P1. In an accident the witnesses show the loss, but this test gives each clone a register of its own, as only a cheating operator would.

**Fix.** The test starts the clone first and the group after it, and keeps every assertion. The other order is now a test of its own, `a22_a_disk_of_a_clone_that_started_later_adds_nothing_to_the_count`:
the disk is set aside, and the release holds each upload that the group was given exactly once. The threat model's row for A22 named only the first outcome, and now names both.

That conclusion was wrong, since the release lacked an upload that the clone had acknowledged. Since [R8h](r8h-a-passed-over-disk-showed-no-loss.md) the loss is reported in both orders, and the second test demands it.

**Runs.** Both tests passed 12 times of 12 on the same loaded machine, in a build that also had the fix of K22b.

## The attempt to break it

The tests of A12 and A13 use the same `split`, twice each, and so had stopped meeting a clone that starts later. Each was run once in all four combinations of the two orders, with its assertions unchanged, and passed.
`split` now takes the order, and each has a second test in which both clones start later.
