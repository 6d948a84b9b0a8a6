# K4c: a phone whose whole disk goes back to a snapshot gives a running job a second budget

This bug is open, and is what [K4b](k4b-a-restored-folder-gave-a-second-budget.md) leaves.

**How it showed.** A phone paid a job's whole budget. An exact copy of it from before then paid again, which is against P2.

**Cause.** K4b's fix notices a copy of the state file. If the whole disk goes back to a snapshot, the old file itself returns. So it does if the folder is moved aside, and moved back after another has been used.
On Android, [hard links and a deletion of the folder](k4k-a-killed-write-left-a-hard-link-whole.md) come to the same as a move.

**Why it is not fixed.** Compare such a phone with one that was switched off since the snapshot. Their disks and clocks are the same. The servers cannot be asked, since by design they cannot link a phone's
uploads, and the operator is the adversary. So any rule treats the two alike. To keep the first within its budget, every phone that has missed a day would have to give up
every running metered job. Even that fails for a snapshot that is restored on the same day, unless tokens are honestly enforced. A cure needs a counter in hardware that cannot go back.

**Test.** The test that first showed K4b copies a phone exactly, so it is this case, and it stays as `known_issue_k4c_a_phone_whose_whole_disk_is_rolled_back_gives_no_job_a_second_budget`. It is expected to fail.

## A second reading

The argument holds: the two phones have the same disk and the same clock.

## The moved folder
The vault notices a folder that was moved aside and back. A computer whose home could not be written had no vault, so it now keeps one beside the folder. Whoever can move the folder can nearly always write there.
It does not use a place that other users can write, such as `/tmp`, since they could supply a vault of their own and read the secrets. `k4c_with_no_home_` in `sdk` failed without this.

An independent test then moved the folder's parent, and the vault went with it ([PH72](ph72-the-vault-moved-with-its-folder.md)), so it is now kept higher up.
