# K4f: without times of creation, a change of owner, mode or label looked like a restore

**How it showed.** With times of creation withheld, as on Android, `chmod -R` of the folder made the phone take its state for a copy. It would then send empty uploads for 28 days, and leave every running job.
An update of Android that relabels an app's files would do that to the whole fleet.

**Cause.** The fix of [K4e](bug-k4e-android-missed-most-restores.md) compared a stamp's time of last change. No copy keeps that, but nor does a file whose owner, mode or label is set.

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
