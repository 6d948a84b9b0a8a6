# G3: a ledger replica whose disk hung froze whoever followed it

Found by the independent review of `998b8ca`.

**How it showed.** The syncs of `ledger-1` hang, and 100 MB are stored. A minute later it and all three aggregators had 19 entries, the other replicas had 22, and `tally status` passed.

**Cause.** A replica served its log for as long as heartbeats arrived, and they need no disk. Its callers move on only after an error.

**Fix.** That of [R4](r4-a-disk-that-hangs.md). The replica withdraws, and is then out of touch. So it answers 503, its callers try the next, and `tally status` names its disk.

**Test.** `a_ledger_replica_whose_disk_hangs_sends_its_callers_elsewhere`, in `accidents`. The original case was run again, and passed.

**Cost.** That of R4.

## The attempt to break it

By reading: a replica that is restoring refuses every read, so it serves no old log either. One that is still being sent a checkpoint does answer from its old state, but only until the transfer ends.
The test stores no 100 MB, so it rests on the status and not on a replica that has fallen behind. Nothing was found.
