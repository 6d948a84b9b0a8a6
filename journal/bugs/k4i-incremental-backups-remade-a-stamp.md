# K4i: incremental backups could make a stamp again

**How it showed.** With times of creation withheld, on ext4, one of GNU tar's incremental backups held a stamp while it was being filled, and the next held it finished. Their restore filled the directory and emptied it, as the SDK had done.
Once the state had its old inode number, the phone believed its old meter. The backups were made by hand.

**Cause.** This is the third fault of one kind, after [K4g](k4g-a-backup-could-catch-a-full-stamp.md) and [K4h](k4h-a-later-backup-emptied-a-full-stamp.md). A stamp got its size from files, which a backup can see and a restore can put back.

**Fix.** A stamp is now an empty file, for which the SDK reserves 32 KiB with `fallocate` and `FALLOC_FL_KEEP_SIZE`. Its length is 0 at every moment, so a backup has nothing to copy, whenever it looks. The state is believed if its stamp is empty and has that space.
A change of owner, mode or label leaves the space alone, so [K4f](k4f-a-relabel-looked-like-a-restore.md) stays fixed. Where no space can be reserved, the stamp's time of last change counts, as before. The filling, the draft's name and the check for a full stamp are gone.

A backup that is made of hard links can hold a file itself, which it could not do with a directory. So an old stamp's space is freed before it is removed, just as the old state is emptied.

**Tests**, in `sdk`. `no_backup_can_find_anything_in_a_stamp_under_any_name` watches the folder while states are written, and failed without the fix. It replaces K4h's test, which allowed a full stamp under a draft's name, and K4g's, which filled the copy of a directory by hand.
The known issue's test showed the bug once more before the fix. It is now `incremental_backups_that_replay_the_making_of_a_stamp_are_noticed`, with the same restore, and backups of the new stamp's two stages. `a_stamp_that_a_hard_link_has_kept_does_not_vouch_for_a_copy` is new, and fails if the space is not freed.

Such a file was also made by hand on ext4 (with blocks of 4 KiB, of 1 KiB and with inline data), XFS, btrfs and tmpfs. It was copied with `cp`, `rsync` and `tar`, also with reflinks where there are any, with `--preallocate`, as a sparse file and incrementally. No copy took more than one block.
The original kept its space through `chmod`, `chown`, `touch` and a large extended attribute. On the disks it also did through a remount with `e2fsck -D`, `xfs_repair` or `btrfs check`.

**Not run.** Nothing has been run on Android, on f2fs or under SELinux. That f2fs reserves space without changing a file's length, also in an encrypted folder, is from reading `f2fs_fallocate` in Linux.

**Cost.** A stamp takes 32 KiB, where it took 12. A tool that restored reserved space beyond a file's end would not be noticed, but none of those above does. Like a snapshot of the disk, that would be K4c.

## The attempt to break it

An independent review ran the folder's tests on ext4, XFS, btrfs and tmpfs, and on ext2, ext3 and ramfs, which reserve no space. No write of a state failed, and no copy was believed.
On ext2 and ext3 a change of mode is now taken for a restore, as the SDK's guide says of such file systems. Their number is ext4's, so the test of relabelling is not skipped there, and fails. On ramfs the test of spare room fails, since it reports none.
A stamp that was made by hand kept its space on ext4 and XFS through a forced shutdown, a remount and `fstrim`.

By reading, a full disk fails the write before the rename, and the new stamp is removed. A file system that frees the space, or never reports it, leaves the time of last change to go by.
One that refused `fallocate` with an error other than `EOPNOTSUPP` or `ENOSYS` would fail every write of the state. None of those above does.
Nothing was built for Android or iOS. In the source of `rustix` the call and its flag exist for Android, and the SDK leaves the call out on Apple's systems.

The replaced tests were read. The watching test is stricter than K4h's, and covers the full stamp that K4g's made by hand. The incremental test has the same restore and the same demand.
The review found that an empty state left the old one and its stamp as they were, which is [K4j](k4j-an-emptied-state-lived-on-in-a-hard-link.md).
