# O7o: a lost directory forgot the powers that a node had gained

**How it showed.** A front ran with a grant that `tally init` had not given it. Every disk of the ledger and the front was emptied, and the front started again without that grant. Then the earlier file came back, and the token worked again.

**Cause.** The log held what was revoked, but only the directory held what a node had gained. So nothing told the node that its file lacked something. For the same reason, [O7m's fix](bug-o7m-an-ignored-power-came-back-when-the-revision-was-raised-for-another.md) did not hold for such a power after that loss.

**Fix.** The log gets a marker for each power that a node gives, at each `revision`, except for its first powers at revision 0. All of a node's markers start with the same eight bytes, which come from its key, so it finds them again and reads the powers' ids from them.

**Tests.** `mishaps::a_later_grant_that_was_taken_out_while_the_directory_was_lost_stays_out`, in `commands`, failed as above without the fix.
`the_log_alone_remembers_every_power_and_quorum`, in `ledger-client`, checks every history of four files against a simple model, and loses the directory's own record before each file. It was not run without the fix.

**Cost.** A power's id has a new form, with 160 bits of hash. A marker is logged as a revocation, so `tally audit entries` says that something "is revoked" when a power is given, as it does when a quorum is raised.
The log now shows when a node gains a power, and which of those belong to one node, though not what they are. A later power that is taken out counts twice towards the node's 1,024.

**What it does not cover.** A marker or a revocation that no witness has yet signed is lost with the disks of the ledger and of every front.
