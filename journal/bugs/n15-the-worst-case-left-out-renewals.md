# N15: the audit's worst case left out coming renewals

Found by the independent review of `998b8ca`.

**How it showed.** For one renewing job the audit said 1.82, where `tally job plan` said 2.62.

**Cause.** It added up only the terms that were logged, and a term is logged a day ahead.

**Fix.** It adds the coming terms of each job that asks to be renewed and has not ended.

**Tests.** `the_audit_s_worst_case_is_known_before_the_renewals_that_cause_it_are_logged` in `ledger`.

**Cost.** The log does not say which jobs are retired, so one that is still counts until its last term ends.

## The attempt to break it

By reading only. Nothing was found.
