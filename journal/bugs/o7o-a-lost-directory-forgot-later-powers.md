# O7o: a lost directory forgot the powers that a node had gained

**How it showed.** A front ran with a grant that `tally init` had not given it. Every disk of the ledger and the front was emptied, and the front started again without that grant. Then the earlier file came back, and the token worked again.

**Cause.** The log held what was revoked, but only the directory held what a node had gained. So nothing told the node that its file lacked something. For the same reason, [O7m's fix](o7m-an-ignored-power-came-back-when-the-revision-was-raised-for-another.md) did not hold for such a power after that loss.

**Fix.** The log gets a marker for each power that a node gives, at each `revision`, except for its first powers at revision 0. All of a node's markers start with the same bytes, some of which come from its key, so it finds them again and reads the powers' ids from them.

**Tests.** `mishaps::a_later_grant_that_was_taken_out_while_the_directory_was_lost_stays_out`, in `commands`, failed as above without the fix.
`the_log_alone_remembers_every_power_and_quorum`, in `ledger-client`, checks every history of four files against a simple model, and loses the directory's own record before each file. It was not run without the fix.

**Cost.** A power's id has a new form, which [O7q](o7q-a-gained-power-was-shown-as-revoked.md) changed again. A marker is logged in the form of a revocation.
The log now shows when a node gains a power, and which of those belong to one node, though not what they are. A later power that is taken out counts twice towards the node's 1,024.

**What it does not cover.** A marker or a revocation that no witness has yet signed is lost with the disks of the ledger and of every front.

## The attempt to break it

`tally audit entries` called each marker a revocation. That is [O7q](o7q-a-gained-power-was-shown-as-revoked.md), which was run and is fixed. This page's two tests, the other tests of powers in `mishaps`, and the ledger's cluster tests were run with that fix, and passed.

The rest was by reading. The entry's encoding did not change, so the protocol's vectors needed no change. Neither `outside/` nor `promises/` looks inside a withdrawal.
A front cannot log another node's marker, since the ledger works each one out from the key that the caller has shown. A marker is counted before it is logged, and one that is in the log is not logged again.
