# K8f: after a power cut, the issuer waits for a replica that the ledger has dropped

This bug is open.

**How it showed.** In the run `gone-for-good` of `promises/`, one replica of the ledger never returns, and later all other nodes restart together. The ledger and the group came back by themselves.
The issuer stayed `starting` until `tally machine lost` was given, so no phone got a token meanwhile. `tally status` said what it waited for. Nothing was lost or wrong.

**Cause.** Since the fix of [K8b](bug-k8b-an-empty-copy-made-a-majority.md), an issuer that restarts with most of the ledger waits for every replica that has not been [declared lost](bug-k8c-the-issuer-waited-for-a-lost-machine.md).
The copies of its register are kept outside Raft, so it takes no account of which replicas are still members.

**Why it is not fixed yet.** No fix has been attempted. It would not be safe simply to do without a replica that the ledger has dropped. A line may be on that replica and on one other,
and the ledger drops it without asking whether the third has that line. If the issuer and the other then lose their disks, the account gets a second token, as in K8b.
A fix could leave every line with three witnesses, as [K8d](bug-k8d-no-tokens-while-the-ledger-was-down.md) does during an outage, and start from those alone.

**Test.** `tools/known-issues/k8f-the-issuer-waits-for-a-dropped-replica` is expected to fail. It plays `gone-for-good`, which is unchanged.
