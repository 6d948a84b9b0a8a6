# G8: replacing an endorser made an honest log fail every audit

Found by the independent review of `998b8ca`.

**How it showed.** After the documented replacement, the first offers of each build failed as `unendorsed`.

**Cause.** The planner offers a build as soon as two have signed, and the audit judged every past offer by today's endorsers.

**Fix.** An offer passes if it had a quorum of some keys when it was logged, and a quorum of the present endorsers has signed for the same build or chip, for
that day or a later one. For what they never signed, the auditor can list former endorsers with their last days in `former-endorsers.toml`. An offer that only
strangers ever vouched for still fails.

**Tests.** `an_honest_log_passes_its_audit_after_one_endorser_is_replaced` in `ledger`.

**Cost.** One more step in the runbook. The console's Transparency page does not read that file, and relies on the old key staying in `front.toml`.

## The attempt to break it

By reading: an offer that only strangers vouched for passes once a quorum of the real endorsers signs for the same build. Phones refused that offer, and the
build is one that they may use, so this hides no harm. Nothing else was found.
