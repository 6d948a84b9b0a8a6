# O16: a ledger that had lost its directory could not be told that a first group was removed

Found by the independent review of `998b8ca`.

**How it showed.** `tally group drain 0` said "there is no group 0", and the ledger went on waiting for that group.

**Cause.** The ledger's configuration still names the group, and the commands knew only the topology, which does not.

**Fix.** The ledger's status names its first groups. `group add`, `upgrade`, and `group drain` or `group remove` of such a group, mark as drained each
one that the topology lacks. They mark it as removed too, unless it has been offered again and has slots to close. Its number is never given to a new
group.

**Test.** `mishaps::a_ledger_that_has_forgotten_that_a_first_group_was_removed_can_be_told_again`, in `commands`.

**Cost.** The ledger's status has a new member.

## The attempt to break it
By reading, nothing was found. It was not tried after a real loss of the ledger's disks.
