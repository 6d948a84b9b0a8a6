# OP72: replacing a node's machine needed the ledger that only that command can move

Found by an independent test of `ae1dd5fa`.

**How it showed.** With the layout of `examples/topology.toml` on nodes, all three servers were lost. `tally machine replace --address` failed for each after 30 s, and changed nothing. On Raft, or with two servers lost, it worked.

**Cause.** A replaced node gets a new number, which is logged, so that the old machine can never speak for the new one. That came first, and the ledger's replicas were on the machines that had yet to be moved.

**Fix.** If no replica of the ledger answers, and the machine has one, the command does all the rest, and gives the node the number 0, with which it refuses to start. The operator starts the machine, and gives the command again, which then only logs the number. The other machines need no such step.

| Also weighed | Why not |
|---|---|
| Move first, and then fail | The node could be started under its old number, and a repeat is refused once the machine's replica answers |
| Choose the number without the ledger | An old copy of `admin/` could give one out twice |

**Cost.** One more step, for one machine. The command no longer fails on such a machine just because the whole deployment is stopped. It puts the machine's data aside, as it does on Raft.

**Test.** `changing::op72_*` in `commands` loses all three, and ends with a saved upload. Its first step was the expected failure.
