# R8k: an idle copy that was started from one backup still wins a cold start

This bug is open. Found by an independent tester, in the attempt to break [R8j](bug-r8j-an-idle-copy-won-beside-a-disk-that-was-behind.md).

**How it shows.** As R8j did, if the copy was started from the backup of one replica and two empty disks, as in a trial of a restore. It takes no upload. One of its disks then replaces one of the group's, while another of those is behind.
The copy wins, and the open hours are reported lost, although one good disk holds every upload. That is against P1. No release is short.

**Cause.** The copy's own cold start reported a loss, and such an entry is vital. So the copy seems to add something that the good disk lacks. By reading, its disk also costs the open hours if no good disk is behind, as [R8i](bug-r8i-an-idle-copys-disk-costs-the-open-slots.md) says.

**Why it is not fixed.** No fix has been built, and one may well exist. The simple one is to let such an entry not be vital. But a true recovery that has seen a loss, and has yet to give up its slots, has just the same disk.
To pass that over would throw away what may be the only evidence of the loss, and could trade a reported loss for a short release. A safe fix would report the last vital command and the last reported loss apart, and carry the loss into the new generation
unless the winner holds all that the copy can have lacked. That changes a format, and needs a proof and models that know of vital entries.

**Test.** `known_issue_r8k_an_idle_copy_of_one_disk_does_not_win_beside_a_disk_that_is_behind`, in `replica`, has `decide` judge the reports of three real stores. It is expected to fail.
