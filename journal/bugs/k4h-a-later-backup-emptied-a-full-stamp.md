# K4h: a later backup emptied the copy of a full stamp

**How it showed.** With times of creation withheld, on ext4, one backup held a stamp while it was full, and a later one held it empty. Both were restored in turn with `rsync`, the second with `--delete`. The copy was then empty and as large as the original.
Once the state had its old inode number, the phone believed its old meter. So it did when such an emptied copy was moved back from a mirror. The backups were made by hand.

**Cause.** [K4g](k4g-a-backup-could-catch-a-full-stamp.md) refuses a copy that is still full. But a full stamp could be seen under the name by which a state knows it.

**Fix.** A stamp is filled and emptied under the name of a draft, and gets its own name only then.

**Test.** `no_backup_can_find_a_stamp_full_under_its_own_name`, in `sdk`, watches the folder while states are written. Without the fix it found a full stamp.

**Cost.** One more rename in each write of the state, where there is a stamp.

## What was left: K4i

GNU tar's incremental backups follow a directory through a change of its name. If one catches the draft while it is full, and the next has the finished stamp, then their restore repeats just what the SDK did.
That attempt at a fix therefore fails here, and `known_issue_k4i_incremental_backups_that_replay_the_making_of_a_stamp_are_noticed` shows it, with backups that are made by hand. The first backup must fall within a few milliseconds, and the state must get its old inode number.
Only the stamp's time of last change would tell that copy from the original, and to go by it would bring back [K4f](k4f-a-relabel-looked-like-a-restore.md). Systems that tell a time of creation have no stamp, and are not affected.

## The attempt to break it

An independent review ran this fix's test with a stricter demand, and caught a full stamp under its draft's name, on which K4i rests. The claim that only the time of last change can tell a copy was mistaken: reserved space can too.
[The fix of K4i](k4i-incremental-backups-remade-a-stamp.md) replaces this stamp, and its tests.
