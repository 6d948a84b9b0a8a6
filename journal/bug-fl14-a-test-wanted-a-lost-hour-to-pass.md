# FL14: a test wanted the status to pass in a lost hour

Found by a run of CI at `ef7d9b49`, which it failed.

**How it showed.** `revoking::an_operator_who_has_only_revoked_tokens_` waited two minutes for `tally status` to pass after a restore. The status said that the present hour was lost.

**Cause.** The status is right to fail until a lost hour ends, and under that test's clock an hour takes six minutes. Why the restore loses the hour in only some runs was not traced.

**Fix.** The test waits until the group is back, whether or not the hour is lost. It then moves the clock, as before, and demands a receipt and a status that passes.

**Cost.** None.
