# K4b: a folder that was restored from a backup gave a running job a second budget

**How it showed.** A phone paid a job's whole budget. An earlier copy of its folder was then put back, and it paid again.

**Cause.** The meter is in the state file, and nothing told an old copy of that file from the present one.

**Fix.** The SDK ends the state file with that file's own inode number and time of creation. Every change to the meter makes a new file, so an earlier
state that is put back, as a new file or over the present one, names another file. The file that was replaced is also emptied, since a backup may be a hard link to it.
`Storage::holds_a_copy` tells the phone, which then marks its meter as in doubt. The mark outlasts restarts and opt-outs. At the next timely view the meter is wiped
as of that day, as by an opt-out. The checkpoint cannot give the day, since it may be from the backup too. For the same reason a lost state now sets the mark as well.

A file's time of last change was not used. A change of owner, mode or security label alters it, and would have silenced healthy phones.

**Tests.** `a_folder_that_is_restored_from_a_backup_gives_no_job_a_second_budget` in the phone's `metering` fails if the mark is ignored.
`a_state_that_is_put_back_is_not_believed_and_one_that_is_only_moved_or_relabelled_is` in `sdk` uses `cp`, `tar`, `ln`, `mv` and `chmod` on real files.
`test_a_folder_that_is_restored_from_a_backup_tells_the_running_jobs_nothing` does it from Python, against a cluster.

Two tests made copies by the way. The staged power cut wrote the whole folder anew, and now leaves it alone if nothing was lost. The stopwatch's phones are copies
of two templates, so each now calls `test_backdate_installation`, which clears the mark.

**Cost.** A restored phone, or one whose folder is moved to another disk, sends empty uploads for 28 days and never again answers a job that had begun. It keeps its tokens,
its description and its pending upload. The state file is 24 bytes longer. Systems that tell no time of creation needed [a further fix](k4e-android-missed-most-restores.md).

What is left is [K4c](k4c-a-snapshot-gives-a-second-budget.md).

## The attempt to break it
Running things found two faults. The new test made its neighbours fail by chance, through a lock that child processes shared ([K4d](k4d-a-closed-folder-stayed-locked.md)).
And Android never tells a time of creation, so a copy that got its old inode number was missed there ([K4e](k4e-android-missed-most-restores.md)).

The rest is by reading. A crash cannot make a healthy phone look restored, since the identity is in the draft before it is renamed, and a new phone writes its state before its first checkpoint. Renaming a parent folder changes nothing.
A file system that does not keep inode numbers across a remount, such as FAT or some kinds of FUSE, does make it look so, as does an overlay's copy-up. `docs/sdk.md` now warns of that.
The mark costs one more write in the next exchange, whose time says that the phone was restored, and nothing of its counts. A backup by hard links is still believed if the process is killed between the rename and the emptying of the old file.

The changes to the staged power cut and to the stopwatch are as strict as before. The first skips only a rewrite with the same contents, and the second makes the same call on both halves, outside the timed pauses.
