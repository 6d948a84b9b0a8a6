# R8i: one disk of a copy that took no upload costs the open slots

This bug is open. It was found in the attempt to break [R8h](bug-r8h-a-passed-over-disk-showed-no-loss.md).

**How it shows.** A copy of a group is started, and takes no upload. One of its disks then replaces one of the group's. The group reports its open hour lost, although its two good disks hold every upload that was acknowledged.
That is against P1. No number is wrong. `known_issue_r8i_a_disk_of_a_clone_that_took_no_upload_costs_nothing` in `attacks` shows it.

**Cause.** A cold start learns which generations committed something that the winner lacks, and not whether any of that was an upload. A copy that started before the group always had this effect.
Since R8h one that started later has it too. That fix is kept, because without it the same disk, from a copy that did take uploads, leaves a release short.

**What is left to try.** No fix has been tried yet. A disk could also report its state's watermark, which moves with every batch of uploads, so that a generation that counted nothing is no cause for doubt.
