# Q4: a replica that was restoring held up a cold start for two restores

Found by the independent review of `998b8ca`.

**How it showed.** One replica restores a large checkpoint, and another restarts. The group gave no receipt for 114 s, and with 3.6 GB of real chunks for 153 s. Nothing was lost.

**Cause.** A cold start needs every member's promise. A promise found the checkpoint ahead of the state, began a second restore, and waited for it.

**Fix.** That of [R5](r5-a-slow-restore.md). A promise needs only the log and the checkpoint's position, and the one restore runs on in the background.

**Test.** `a_replica_that_is_restoring_holds_up_no_cold_start`, in `replica`'s `group`. Its restore does not end until the group has saved again. The case was not run again at full size.

**Cost.** That of R5.

## The attempt to break it

In a private build of the simulator, every restore of every machine took 2.5 s, so that faults and cold starts fell inside restores. 200 new seeds of random faults and 60 of `long-chain` passed.
By reading, a process that has just started still restores before it reports, so after a power cut the group waits for its slowest member's one restore.
