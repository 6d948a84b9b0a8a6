# O7k: an old file lowered the quorum of endorsers again

**How it showed.** While [an endorser is replaced](../../docs/endorsing.md#replace-an-endorser), the ledger's quorum is three, so that each offer carries two endorsements for either version of the app.
If that was set only on the machines, and an old `ledger.toml` came back, that replica demanded two again whenever it led. Its offers then named two endorsements, which one version of the app, or both, could refuse.
Those phones sent nothing, and `tally status` did not notice. A front's quorum went back in the same way. By reading, so did that of the readers' rule at the aggregators, which take it from the ledger.

No phone uploaded to a build that it should refuse, and no reader who checked for himself believed one, since both hold their own quorum.

**Cause.** [O7d's fix](o7d-a-power-that-was-taken-out-came-back.md) remembered the endorsers' keys, and not their quorum.

**Fix.** A front or a ledger replica whose quorum is above two has the log revoke all lower quorums for it, at its file's `revision`. That is one revocation, whose id ends in the revision and the quorum.
A node demands the highest quorum that the log holds for it at its file's revision or a later one. If that is more than the file says, `tally status` fails and names the cure. Only a higher `revision` lowers a quorum.

Two other rules were rejected on paper. To distrust only a file of a lower `revision` misses the case above, in which both files have revision 0.
To make each quorum up to some bound a power of its own needs that bound, and lets an old file with a high quorum raise it for a newer file.

**Tests.** `both_apps_are_served_though_an_old_file_comes_back_while_an_endorser_is_replaced`, among the planner's tests in `ledger`, was the known issue's test. It now hands the file's quorum to `Powers`, as a replica does, and its assertions are the same.
`mishaps::a_quorum_that_was_raised_only_on_the_machines_stays_until_the_revision_is_raised`, in `commands`, runs the ledger and a front as real processes. With the remembered quorum left unused, it failed: both demanded two.
`a_quorum_is_lowered_only_by_a_file_of_a_higher_revision`, in `ledger-client`, tries other orders of files.

**Cost.** What a front tells the ledger has a new field. A node whose quorum is above two adds one entry to the log for each quorum and revision that it runs with, even if `tally init` made it so. These count towards its 1,024 powers.
The procedure's fourth step needs a new `revision`. A file from before the procedure that comes back after it demands three of the two endorsers whom it still heeds, so that replica makes no offer until the file is put right.

**What it does not cover.** A quorum counts from when the node has reached the ledger with it, and for that node alone. A quorum of two is not recorded, so a file that was edited to say one, which `tally init` refuses, is heeded unless the node has demanded three or more.

## The attempt to break it

Its test with real processes now also empties every disk of the ledger and the front after the quorum was raised. Both still demanded three, since the log has the revocation.
`the_log_alone_remembers_every_power_and_quorum`, in `ledger-client`, tries every history of four files with three revisions and three quorums. The node always demanded the highest quorum of its revision or a later one.

At the bound of 1,024, a replica's raised quorum was not recorded and nothing said so. That is [O7n](o7n-a-replica-at-its-bound-said-nothing.md), which was run and is fixed.

The rest was by reading. A quorum's id comes from the node's key, so no front can raise another node's quorum. The ledger tells nobody its endorsers until its log is known to be whole.
A front's public `/api/transparency` shows its file's quorum until it has a directory, from its disk or from the ledger, but it serves no release before then.
`promises/` and `outside/` change no quorum and no `revision`, and do not read the directory, so they needed no change. The known issue's test kept its assertions.
