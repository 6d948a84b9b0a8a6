# K4n: an update of the SDK was taken for a restore

**How it showed.** An SDK from before the fix of [K4k](k4k-a-killed-write-left-a-hard-link-whole.md) recorded warnings, and one from after it opened the folder and checked in. It took the state for a copy, answered no job and deleted the warnings, in four tries of four. Such a phone sends empty uploads for 28 days.
Found by an independent tester, in an attempt to break that fix.

**Cause.** That fix changed what the identity at the end of a state means, and did not record the change of format. It had the state file's inode number, and now has the stamp's.

**Fix.** On Android, and wherever else there are no times of creation, the earlier state has a stamp that is a file. It is believed while that stamp lives and has its mark, and the next write destroys the stamp as usual.

**What cannot be kept.** Where there are times of creation, the earlier state had no stamp, and vouched for itself. That was K4k: no write can take that power from a file, since a hard link keeps its inode and a copy can refill it, and a restore can delete any note of the update.
To believe such a state once is to believe it after every such restore, which gives a job a second budget. So it stays unbelieved, and this is a cost of K4k's fix. It falls only on a folder that an SDK from before that fix wrote.

**Test.** `folder::tests::an_earlier_sdks_state_is_believed_only_while_a_stamp_vouches_for_it`, in `sdk`, failed without the fix. The enumeration in `folder::restores` still passes.

**Cost.** One more `stat` when the stamp is a file.

## The attempt to break it

An independent tester read it, found no way to have a copy believed, and found the argument under "What cannot be kept" sound. One narrow case is inherited: a stamp that the earlier SDK unlinked but failed to empty lives on in a backup of hard links.
