# JN11: the log's key can sign one size twice

This bug is open. Found by a review of `0a02a54c`.

**How it shows.** The ledger signs a checkpoint that reaches fewer than two witnesses. Then it and its keepers are restored to before those entries. It logs others, and signs that size again. The first was never published, and no phone accepts it.

**Why no fix is possible.** Suppose that the first request was lost on its way. Then every disk and every witness is just as if the power had failed at the moment of the backup, after which the ledger must go on. Something outside would have to hear of the entries before the signature.
A stock witness takes nothing but signed checkpoints. Tally's own witnesses do take the entries first, and so the default placement has no such fault.
Waiting for a single witness that is ahead would cover only some cases, and its answer is unsigned, so anyone could stop the log with it.

**Test.** `known_issue_jn11_*`, in `commands`.
