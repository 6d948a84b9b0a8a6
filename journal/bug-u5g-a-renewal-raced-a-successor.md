# U5g: a renewal was logged beside the job that replaced it

**How it showed.** The planner and a front both read a log that had neither a job's next term nor its successor. The successor was logged first, and then the renewal too, so two live jobs had one name and the same hours.
That was run against the ledger's state machine. By reading, both would be offered, their export would be refused, and the old job would go on renewing in place of the new one.

**Cause.** A front's job is refused if another has been logged since its check. The planner's entries had such a check only for offers.

**Fix.** The ledger refuses planned entries if a renewal among them is no longer due when they are applied. The planner then plans again.

**Test.** `plan::tests::a_renewal_that_a_successor_overtakes_is_not_logged_beside_it`, in `ledger`. Without the fix, it found both jobs. It also shows that another job's renewal is still logged.

**Cost.** Each replica works out which renewals are due when it applies a plan that holds one. No format has changed.
