# O4d: a group's number was given again after the directory was lost

**How it showed.** A group was added, and its machines were not started yet. Every disk of the ledger and of the front was emptied, and the operator's folder was restored from before the group. The next group got the same number.

**Cause.** The claim of [O4c](o4c-two-groups-with-one-number.md) was only in the ledger's directory, which the witnesses do not keep.

**Fix.** Once a command has claimed a number, it logs a revocation of that number, and waits for the witnesses before it makes any folder. No command takes a revoked number.

**Test.** `mishaps::a_groups_number_is_not_given_again_after_the_directory_is_lost_and_the_folder_restored`, in `commands`. Without the fix the second group got the number 1 too.

**Cost.** One entry in the log for each new group. No group can be made while the witnesses have no quorum.

## The attempt to break it

By reading, and by running its test again. It found no fault. A command that is stopped after its claim wastes a number, and the log shows only that the number was given.
