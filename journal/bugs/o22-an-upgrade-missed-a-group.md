# O22: an upgrade from an old copy of `admin/` left half the uploads with the old build

**How it showed.** An independent tester of the operator's tools added a group, and then gave `tally upgrade` from a copy of `admin/` that was older. It reported success.
Three days later, 15 of 30 uploads still went to the old build. `tally group list` did not show that group, and `tally status` passed without asking its machines.

**Cause.** These commands took the groups from the local topology alone, although the ledger's directory and its offers named one more.

**Fix.** An upgrade refuses, each time that it would make successors or drain, if the ledger knows of a group that is not removed and that the topology lacks.
`tally status` fails if such a group is on offer, and `tally group list` says that its table is not whole. [The guide](../../docs/changing.md#upgrade) says how to bring the group into the copy.

**Test.** `a_copy_of_the_folder_that_lacks_a_group_says_so_and_makes_no_group` in `commands`, which failed before the fix. The tester's script no longer shows the bug.

**Cost.** An operator who has lost the newer copy must mend the topology by hand before he can upgrade.

## The attempt to break it

Two independent testers found [O22b](o22b-an-old-folder-added-the-old-build.md) and [O22c](o22c-an-old-folder-missed-a-drained-group.md). The upgrade itself refused, and worked once the topology was mended.
With tokens, `tally status` passes for the two days until the unknown group is on offer.
