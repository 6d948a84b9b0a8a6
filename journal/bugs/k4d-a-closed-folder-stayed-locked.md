# K4d: a folder that had been closed stayed locked while the app started a child process

**How it showed.** The test of [K4b](k4b-a-restored-folder-gave-a-second-budget.md) runs shell commands. Beside it, the other tests of `folder::` in `sdk` failed with `InUse` 23 times in 150 runs.
An app that closed and opened Tally while another of its threads started a program would have been refused in the same way.

**Cause.** The folder's lock was released only by closing its descriptor. A child process has a copy of that descriptor until it runs its own program, and so shares the lock.

**Fix.** The lock is released explicitly when the folder is dropped, and only by the process that took it.

**Test.** `a_folder_is_free_once_it_is_closed_though_a_child_process_still_has_it_open` in `sdk` fails without the fix. The tests of `folder::` then passed 400 runs of 400.

**Cost.** None.

## The attempt to break it
One thread started 1,000 programs while another opened and closed the folder as fast as it could. None of 124,202 openings on ext4 was refused, and none of 136,556 on tmpfs.
By reading, the lock is released only when the last clone of the folder goes, which is after the writer's last write. A child that outlives a killed parent without running a program keeps the lock, as it should, since it has a copy of the phone.
