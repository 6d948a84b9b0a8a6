# ND6: a replaced node woke up, took new keys, and logged saved hours as lost

OP7 is the same bug. Two independent tests of `0a02a54c` found it.

**How it showed.** After `tally machine replace NAME --address NEW` the old machine booted, and was ready within a second. It was given keys that were drawn after its replacement, counted 30 of 72 uploads and published six releases.
Later, while its successor was down with the only copy of a batch, it logged that hour as lost.

**Cause.** Unless `tally machine lost` came first, the successor kept the node's number. The old machine answered for that number from its own store, and so found that "every" node lacked the batch. Even a node that was declared lost
took tasks, in the last rank, and peers never asked who called.

**Fix.**
- `replace` always declares the old number lost. That is safe only with [ND2](nd2-replacements-lost-the-open-hours.md)'s fix.
- A node that its configuration does not name takes no task, stops its writer and sealers, and draws and takes no key. Its own store is no store to it.
- Its configuration may be old, as in its first moments, or while it cannot reach the ledger. So each call between nodes names its caller, and a lost one is refused. A node makes such a call before it takes keys.

Naming the caller in the errand for keys would be more direct. But a mate of `0a02a54c` could not read it during a rolling restart, and it would prove no more, since all hosts share one secret.
Dialling the caller back, as Raft replicas do, depends on every machine's `moves.txt`.

**Test.** `replaced::nd6_*` and `replaced::op7_*`. Without the fix the old machine was ready in the first, and was given a peer's keyring in the second.

**Cost.** Each `replace` uses one of a group's 999 numbers, and needs a ledger that can log. A machine that was replaced under `0a02a54c` still shares its successor's number, until that is replaced again.
