# OP70, OP74: two more restores with no way out

**Found by** an independent test of `ae1dd5fa`.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| OP70 | After a restore from between `role-tokens add` and `switch`, and a later rotation, no rotation worked | `add` kept the next token that was in the folder, which the log had revoked | It makes a new one if a replica of the ledger calls that one revoked |
| OP74 | After a restore from before an upgrade, `tally status` passed, and within two days all uploads stopped | It looked for unknown groups only among those on offer | It looks at every group that is not drained, and names `tally group rebuild` |

**Cost.** A repeated `add` asks the ledger, and waits up to four seconds for a silent replica. The ledger's status has a new field.

**Tests.** `restoring::op70_*` and `restoring::op74_*`, in `commands`.
