# K4f: without times of creation, a change of owner, mode or label looked like a restore

**How it showed.** With times of creation withheld, as on Android, `chmod -R` of the folder made the phone take its state for a copy. It would then send empty uploads for 28 days, and leave every running job.
An update of Android that relabels an app's files would do that to the whole fleet.

**Cause.** The fix of [K4e](k4e-android-missed-most-restores.md) compared a stamp's time of last change. No copy keeps that, but nor does a file whose owner, mode or label is set.

**Fix.** The stamp is now an empty directory. The SDK fills it with long names until it is larger than a block, and empties it again. On ext4 and f2fs, the file systems of Android's apps, a directory does not shrink,
and a copy of an empty directory is never larger than a block. So the state file records the stamp's size, which a relabel leaves alone. The SDK sees for itself whether the stamp stayed large, and otherwise records its time of last change as before.
Each stamp has a random name, so that an old state cannot be put back beside a newer state's stamp.

Asking the kernel was considered, and not built. Android's seccomp filter kills an app that calls `statx` on older versions, and as far as we know f2fs keeps a time of creation only if it was formatted to.
The inode's generation needs an `ioctl`, and since Android 10 SELinux allows only listed ones. Either could have left most phones with the old stamp.

**Tests**, in `sdk`. `a_change_of_owner_mode_or_label_is_not_taken_for_a_restore_without_times_of_creation` failed without the fix. It tries `chmod`, `chown`, `touch` and a backup by hard links, and is skipped on other file systems.
`writes_that_fail_leave_no_stamps_behind` is new, and the tests of restores are as they were, except that one finds the stamp by its new name.
Seven ways of restoring with `cp`, `tar` and hard links were also run 30 times each, on ext4 and on tmpfs, two of them with the old inode number forced. No copy was believed.

**Not run.** Nothing has been run on Android, on f2fs or under SELinux. That f2fs does not shrink a directory is from reading `f2fs_delete_entry` in Linux. If it did, the phone would be where K4e left it.

**Cost.** Where there is a stamp, each write of the state also makes and removes 16 empty files, and the stamp takes 12 KiB. Such a write of a tiny state took 6 ms in all. The last 24 bytes of the state file have a new layout.
A check of the disk that compacts directories is taken for a restore. So, still, is a relabel on a file system that shrinks directories and tells no time of creation, such as tmpfs or XFS with musl.

## The attempt to break it
With times of creation withheld, 14 ways of restoring were run five times each on ext4 (with blocks of 1 KiB, and of 4 KiB with inline data), XFS, btrfs, tmpfs and overlayfs. They used `cp`, `tar`, `rsync` and hard links, in place and by rename.
No ordinary one was believed, even with the old inode number forced. A backup that caught a stamp while it was full was believed, which is [K4g](k4g-a-backup-could-catch-a-full-stamp.md).
So was a state that was given its old inode by a hard link, if the present stamp was also renamed by hand to the old one's name. With times of creation, the hard link and a copy into it are enough. That brings back the very file, as K4c brings back the very folder.

No phone was silenced by being read, backed up or moved, nor by a remount with `e2fsck -f` or `xfs_repair`. `e2fsck -D` did silence it, and so did `chmod` and `chown` on XFS, btrfs and tmpfs, as is said above.
Each of those errs towards privacy. f2fs was not run, since the kernel at hand lacks it. The time of creation is already used wherever the standard library tells it, so the stamp stays.

The test that finds the stamp by its new name is as strict: at every power cut, the stamp that the state names must exist.
