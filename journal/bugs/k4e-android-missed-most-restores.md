# K4e: without times of creation, as on Android, many restored folders were not noticed

**How it showed.** Rust's standard library tells no time of creation on Android or with musl, so the check of [K4b](k4b-a-restored-folder-gave-a-second-budget.md) compared only the inode number there.
A script wrote files as the SDK does, on ext4, and restored them 100 times in each of three ways. The copy had its old number 76 times after `rm -r` and `cp -a`, 70 times after `tar x`, and 42 times after `cp -a` over the file.

**Cause.** A file system gives a new file a number that was just freed.

**Fix.** Where there is no time of creation, each state file gets a stamp: an empty file that is made and synced before it, and never touched. The stamp's time of last change, which no copy can keep, stands in.

**Tests**, in `sdk`. `a_copy_that_gets_its_old_inode_number_is_noticed_without_times_of_creation` fails if only the number is compared. `a_state_has_its_stamp_wherever_the_power_is_cut_and_old_stamps_go` covers crashes.
K4b's test now runs with and without times of creation. All this ran on Linux with those times withheld. Nothing has been run on Android.

**Cost.** On such a system each write of the state makes three more syncs. A change of the files' owner, mode or security label, or a backup by hard links, is taken for a restore there,
so that phone sends empty uploads for 28 days and leaves the running jobs. An update of Android that relabels an app's files would do that to every phone which takes it.

## The attempt to break it
That cost was a new bug, and running `chmod -R` showed it. It is fixed as [K4f](k4f-a-relabel-looked-like-a-restore.md), which replaces this stamp. The restores that are listed there were run against the new stamp, and on tmpfs, where it still goes by the time of last change.

By reading, a process that is killed between the rename and the removal of the old stamp leaves the old state able to come back. That frees no budget, since the write had not returned, and an upload is written again before it is sent.
