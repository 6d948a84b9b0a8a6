# K20e: after a task on a full disk, no row was kept

**How it showed.** The SDK's folder was on a full tmpfs. A warning was written, since the change log needs no room. After a check-in, the next warning could not be written, and was lost when the folder was closed.

**Cause.** After any failed write of the whole state the phone stopped using the change log, since it could not tell which file the disk held. Since [K20c](k20c-a-stall-showed-a-write.md), every task makes such a write.

**Fix.** A write that fails for lack of room has left the old file for certain, so the phone goes on with that file's log. That is now part of the contract of `Storage::write`.
The SDK reports a failure after the rename as an error of another kind.

**Test.** `a_task_that_finds_the_disk_full_does_not_stop_later_warnings_being_kept`, in `phone`, failed without the fix. The planted bug is `full-disk-ends-the-change-log`.

**Cost.** None. The log still holds only 64 writes. After those, rows wait in memory until there is room.

## The attempt to break it

An independent review ran the first case again on a full tmpfs, and both warnings were kept. It then had rows pile up, and had a write fail for a quota. Each stopped the use of the log, which is [K20g](k20g-a-pile-of-rows-ended-the-change-log.md).
An opt-out on the full tmpfs still wiped every row.

By reading, the old log is never used in a new file. An earlier failure of another kind leaves no blocks to go back to. An opt-out may empty the state file, but the phone then records nothing until `opt_in` has written a whole one.
