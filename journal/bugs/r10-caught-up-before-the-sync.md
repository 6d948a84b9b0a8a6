# R10: a refilled replica said that it served before its disk had the entries

Found by the independent review of `998b8ca`.

**How it showed.** In one simulated run, a refilled replica was killed just after it was ready, and another disk was then lost. The group reported a loss, although the third disk had everything.

**Cause.** Raft applies what others have committed without waiting for the local disk, and a replica counted as caught up once it had applied its own admission.

**Fix.** It now flushes its log first (`Store::note_progress`). Until then it answers no read, is not ready, and does no leader's work.

**Test.** `a_refilled_replica_has_not_caught_up_until_its_disk_has_the_entries`, in `replica`'s `group`.

**Cost.** A start takes up to one sync longer.

## The attempt to break it

By reading only. The flush comes before the flag on both ways to an admission, by entries and by a checkpoint, and a checkpoint is durable before Raft hears of it. Nothing was found.
