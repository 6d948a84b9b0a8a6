# X11, G12: creating a retired job or model again succeeded, and did nothing

Found by the independent review of `998b8ca`.

**How it showed.** After `tally job retire`, `tally job create` exited with 0, and the only job was the retired one. A retired model was published again with no
hint.

**Cause.** The entry was the same, so the front took the request for a retry.

**Fix.** Both get 409 `retired`, which says what to change. The front first reads the ledger's directory, in case another front did the retiring.

**Tests.** `a_job_or_a_model_that_was_retired_is_not_said_to_be_created_again` in `commands`.

**Cost.** Creating a job a second time now needs the ledger to answer.

## The attempt to break it

By reading: a repeat through another front than the one that did the retiring reads the ledger's directory first. Nothing was found.
