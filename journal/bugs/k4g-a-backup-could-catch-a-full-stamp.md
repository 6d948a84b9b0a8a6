# K4g: a backup that caught a stamp while it was full was believed

**How it showed.** With times of creation withheld, on ext4, a backup was given the files that fill a stamp while it is being made. A backup of a running app can catch those, and then read the new state.
Its copy of the stamp was as large as the original. Once it was restored, and the state had its old inode number, the phone believed its old meter.

**Cause.** [K4f](k4f-a-relabel-looked-like-a-restore.md) rests on the size of an empty directory, and did not check that it was empty.

**Fix.** A stamp counts only if it is empty.

**Test.** `a_backup_that_caught_a_stamp_before_it_was_emptied_is_noticed`, in `sdk`, failed without the fix. It makes such a backup by hand: the race itself, which lasts a few milliseconds, was not run.

**Cost.** One more read of a directory, when the folder is opened.

## The attempt to break it

An independent review restored a full stamp with `tar` and with `rsync`, and an emptied one with `cp` and `rsync`, on ext4 and with the old inode number forced. None of those was believed.
A full stamp that a later backup had emptied was believed, which is [K4h](k4h-a-later-backup-emptied-a-full-stamp.md). Its test also ran the race itself: a reader of the folder did catch a stamp while it was full.
