# O9: an interrupted `tally group add` made a second group

Found by the independent review of `998b8ca`.

**How it showed.** The command was stopped while it waited for machines. Given again, it made another group and waited for that.

**Cause.** It carried on only with a group that was not in the directory, and a group is put there before the wait.

**Fix.** The command notes its request in `admin/adding-group-N.txt` before it makes the group, and removes the note when it ends. The same request
carries on with that group. Looking for a group that is not ready would not do, since the operator may start the machines before he repeats the
command.

**Test.** `mishaps::an_interrupted_group_add_carries_on_with_the_same_group`, in `commands`.

**Cost.** Two identical commands that run at once add one group.

## The attempt to break it
By reading: a note that is left before its group is made is overwritten or removed by the next command, and one for a drained group is ignored. Nothing was found.
