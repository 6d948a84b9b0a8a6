# O20: `tally status` passed while a witness or the only front could not write

Found by the independent review of `998b8ca`.

**How it showed.** With one witness unable to write there was none to spare, and with the front unable to, new releases had no copy. The status passed.

**Cause.** Both only logged the failure.

**Fix.** Both report their last failed write under `problems` until a write succeeds, and the status fails on that. Such a witness also fails `/readyz`, so that
a rolling restart waits for it.

**Tests.** `the_status_fails_while_one_witness_or_a_front_cannot_write` in `commands`.

**Cost.** None.

## The attempt to break it

By reading: a request that writes nothing clears a witness's report, but only until the ledger's next try, which follows at once. Nothing else was found.
