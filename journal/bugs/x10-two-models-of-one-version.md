# X10: two models could be logged under one version

Found by the independent review of `998b8ca`.

**How it showed.** Two publications of version 1 at the same moment both got 200.

**Cause.** A front checked the version against its own copy of the log, and then appended with no condition.

**Fix.** The ledger's state machine refuses a front's model whose version is taken, and the front passes that 409 on. If the operator logs a second one by hand,
the planner offers only the first.

**Tests.** `of_models_that_claim_one_version_at_once_only_one_is_logged` in `ledger`.

**Cost.** None.

## The attempt to break it

By reading: two models of one version in one request, and a repeat of a logged one. The first is refused, and the second is harmless.
