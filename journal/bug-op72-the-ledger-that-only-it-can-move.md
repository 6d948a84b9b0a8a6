# OP72: replacing a node's machine needs the ledger that only that command can move

Found by an independent test of `ae1dd5fa`. It is open.

**How it showed.** With the layout of `examples/topology.toml` on nodes, all three servers were lost. `tally machine replace --address` failed for each after 30 s, and changed nothing. On Raft, or with two servers lost, it works.

**Cause.** A replaced node gets a new number, which is logged, so that the old machine can never speak for the new one. That comes first, and the ledger's replicas are on the machines that have yet to be moved.

**Not built.** To move first and then fail would leave the command half done, and giving it again is refused once the machine's replica of the ledger answers. The move needs a step of its own.

**Test.** `known_issue_op72_`, in `commands`.
