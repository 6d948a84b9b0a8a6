# O7d: a power that was taken out on a machine came back with an old file

**How it showed.** The operator took a grant out of `front.toml` on the front's machine only. The machine was replaced from the copy under `machines/`, and the token worked again.
The same held for a sign-in role, a relay token, and an endorser at a front or a ledger replica.

**Cause.** Only the node's own file said whom it heeded, so an old copy could not be told from a current one.

**Fix.** Each front and each ledger replica tells the ledger which powers its file gives. The ledger revokes, in the log, every power that the node was made with or has given before, and gives no longer.
A node heeds no revoked power, whatever its file says, and `tally status` names each one that it ignores. Each power is tracked by itself, so a file that mixes old and new settings brings nothing back either.
A node speaks for itself with a key of its own, so a broken front cannot revoke another node's powers. It can record 1,024 powers in all.

Having servers refuse settings that the operator's folder had not signed was rejected: an old signed file, or a restored operator's folder, would still have brought a power back.

**Tests.** In `mishaps`, in `commands`: `a_grant_that_was_taken_out_only_on_a_fronts_machine_stays_out_when_that_is_replaced`, which was the known issue's test and now also empties every disk of the ledger and the front;
`an_endorser_that_was_taken_out_only_on_the_machines_stays_out_when_their_folders_are_copied_over`; and `a_broken_front_revokes_no_other_nodes_powers_and_only_so_many_of_its_own`.
`tools/browser/old-roles.test.js`, which the test in `company` runs, does the same for a sign-in role.
With revoked powers heeded again, the tests of the grant, the endorser and the role all failed. The test of [O7j](o7j-an-old-revision-lost-every-power.md) shows that a relay token is revoked, and `a_revoked_relay_token_opens_nothing_though_an_old_file_lists_it`, in `front`, that a front's entrance then disbelieves it.

**Cost.** `front.toml` and `ledger.toml` must have `[powers]`, the directory has a new member, and the ledger has a new route. A node whose file is as `tally init` made it writes nothing.
Each power that is taken out adds an entry to the log for each node. To give it again, the operator must raise `revision`. That is also so for a power that an old file lacked, since a node cannot tell that from a removal.
A front that has not reached the ledger since it started refuses people who sign in and endorsements, as it already refused API tokens. Phones are served as before.
Whoever breaks into a front can use up its 1,024 powers, after which that node's API stays closed whenever its powers change.

**What it does not cover.** A removal counts from when the node reaches the ledger, and a front answers no token before that. A power that a node has never run with counts as new, since that is how one is given.
Other settings still go back with an old file. The `quorum` of endorsers did too, until [O7k](o7k-an-old-file-lowers-the-quorum-of-endorsers.md) was fixed.

## The attempt to break it

Two attacks were run with real processes, and each found a bug: [O7i](o7i-a-front-that-hung-up-could-fill-the-log.md), where a broken front passed its bound, and [O7j](o7j-an-old-revision-lost-every-power.md), where an old file lost every power.

The rest was by reading. The log holds only hashes under the node's key, so it shows no token, group or address, and a front cannot make another node's ids.
A power that a file lacks by mistake stays revoked after the file is put right, until `revision` is raised. Two nodes that run from one folder with different files revoke whatever only one of them gives.
Both fail closed, and `tally status` names the power and the cure. They can still stop the service until then, if the power is a relay's token at every front, or a needed endorser at the ledger's leader.

The `quorum` was left as it is, and became the bug [O7k](o7k-an-old-file-lowers-the-quorum-of-endorsers.md). [Changing an endorser](../../docs/endorsing.md) raises it and then lowers it again, so to remember it would make that procedure need a new `revision`, which gives back every power in the file.

The ledger's test rig now lists its first endorsers, as `tally init` does. That changes no expectation. The step that was added to the test in `company` only adds a check.
