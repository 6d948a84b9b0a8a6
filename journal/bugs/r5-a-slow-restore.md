# R5: a replica whose checkpoint was slow to restore never caught up, and held up cold starts

Found by the independent review of `998b8ca`.

**How it showed.** With a restore of 5 s under load, a refilled replica was still a learner after a minute. If another replica restarted meanwhile, the group saved nothing for twice the time of a restore.

**Cause.** Raft answers nothing while it installs a checkpoint. So the leader gave the learner up, purged the entries that followed the checkpoint, and had to send another. A promise began the restore afresh, and waited for it.

**Fix.** Installing a checkpoint now only takes its place in the log, and drops the old state. The state is rebuilt in the background, and only applying entries waits for that (`Store::install` and `Store::restore`).
Meanwhile the replica stores and acknowledges entries, votes and promises, and the same restore runs on across a cold start. It answers no read and is not ready. If it is elected, it passes the lead on.

**Tests.** `a_replica_restores_one_checkpoint_however_far_the_log_moves_meanwhile` and `a_replica_that_is_restoring_holds_up_no_cold_start`, in `replica`'s `group`, and the simulator's round `slow-restore`.
None of them has gigabytes of real chunks.

**Cost.** The entries that arrive during a restore are held in the learner's memory. A replica that had caught up, and is sent a checkpoint, refuses reads until it has restored it, where it used to hold both states and answer from the old.

## The attempt to break it

24 new seeds of `slow-restore` passed. In a private build of the simulator every restore took 2.5 s, so that other faults fell inside restores, and 200 new seeds of random faults and 60 of `long-chain` passed.
By reading, nothing can read, apply to or checkpoint the empty state that stands in during a restore, and a later checkpoint that arrives meanwhile replaces the earlier. Nothing was found.

A later review checked by reading that a replica which is restoring reports the checkpoint's position and every later membership in its log, so that it can excuse nobody wrongly. It found no fault.
