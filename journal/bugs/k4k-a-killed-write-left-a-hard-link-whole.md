# K4k: a killed write left the old state whole in a hard link

**How it showed.** On a system that tells times of creation, a state had a hard link as its backup. A write was killed between its rename and the emptying of the old file. When the link was moved back, even after later writes, the old meter was believed.
Even with no kill, so was a copy that was written into the emptied link.

**Cause.** There the state file vouched for itself, by its inode number and time of creation. A file that a rename has replaced has no name by which a later write could reach it, and emptying it changes neither number.

**Fix.** Every system now has stamps, and only a stamp vouches for a state. A stamp keeps its name until it is destroyed, so the next write finishes what a killed one left. The state file's own identity and the emptying of the old file are gone.
Where there are times of creation, the stamp is an empty directory, since that cannot be linked. Android's stamp is as before, and its inode number counts in place of the state's.

**The rules**, which head `crates/sdk/src/folder.rs`:

1. Once a write of the state has returned, no earlier state is believed, whatever is put back from copies or hard links of any age.
2. A folder that nobody else has changed is believed, wherever a write was killed or failed.

The first is enough for the meter, since a phone writes its state before it sends an upload, and again before each retry.

**Tests.** `folder::restores`, in `sdk`, checks both rules by enumeration. A seccomp filter stops the real write before each call that opens, changes or syncs a file. The test crosses:

- three systems: with times of creation, with reserved space, and with neither;
- four writes: the first, an ordinary one, one of an empty state, and one after that;
- a kill at each call, and a failure of each call alone;
- a copy and a backup of hard links from before each call, of which the drafts are restored too;
- four ways to put the state back and five for its stamps, each also with the old inode number.

Both tests failed on the old code, for which the reuse of inode numbers was left out. They showed this bug, [K4l](k4l-a-write-returned-though-the-old-stamp-lived.md) and [K4m](k4m-an-error-of-fallocate-failed-every-write.md).
They pass on ext4 and tmpfs, and `TMPDIR` chooses the file system. Eight faults were put into the new code, one at a time, and the folder's tests caught each.
The known issue's test is now `a_hard_link_to_a_state_that_a_killed_write_replaced_is_not_believed`. Power cuts are not part of the enumeration. Their test, and that of failing syncs, now run with both kinds of stamp.

Two tests forced the state's old inode number, and now force the stamp's too. Two Python tests listed the folder: one now looks inside directories, and the stopwatch compares a stamp's size without its random name.

**Not run.** Nothing has been built or run on iOS or Android.

**Cost.** A write of the state makes five syncs where there are times of creation, and made two. On Android it makes six, and made five. So on a slow disk a row's write is under way for longer, which gives [K20d](k20d-a-stalled-disk-shows-a-write.md) more chances. That was not measured.
On every system, a phone whose stamp is deleted now takes its meter as spent. A backup of hard links keeps an old state's contents, as a copy always did.
The state's format changed. Where there are times of creation, a state that the SDK wrote before this fix is taken for a restored one: see [K4n](k4n-an-update-was-taken-for-a-restore.md).
A copy of the *present* state that is put back beside its stamp is now believed. It has the present meter, and can lack only the changes that were logged in that file since.

**What is left** is K4c. A stamp that someone else takes out of the folder while it is alive cannot be destroyed. On Android, a hard link to it and a deletion of the folder come to the same as a move.

## The attempt to break it

An independent tester killed the Python SDK, or gave it `EIO`, at each of 14 successive syncs, truncations and removals of a check-in, on ext4, with times of creation and without. In all 56 cases its own folder was believed afterwards, and an older state that was put back answered no job.
The attempt also showed a cost. This fix changed the folder's format, so a folder that an earlier SDK wrote is taken for a restore, and its uploads are empty for 28 days. No earlier SDK has been shipped.
