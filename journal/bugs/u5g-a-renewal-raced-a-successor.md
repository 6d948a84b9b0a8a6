# U5g: a renewal was logged beside the job that replaced it

**How it showed.** The planner and a front both read a log that had neither a job's next term nor its successor. The successor was logged first, and then the renewal too, so two live jobs had one name and the same hours.
That was run against the ledger's state machine. By reading, both would be offered, their export would be refused, and the old job would go on renewing in place of the new one.

**Cause.** A front's job is refused if another has been logged since its check. The planner's entries had such a check only for offers.

**Fix.** The ledger refuses planned entries if a renewal among them is no longer due when they are applied. The planner then plans again.

**Test.** `plan::tests::a_renewal_that_a_successor_overtakes_is_not_logged_beside_it`, in `ledger`. Without the fix, it found both jobs. It also shows that another job's renewal is still logged.

**Cost.** Each replica works out which renewals are due when it applies a plan that holds one. No format has changed.

## The attempt to break it

It found no fault. Its test was run again. A probe, which was not kept, played 40 random histories of 30 steps against the state machine, with namesakes, retirements and gaps of five days.
At each step it applied renewals that had been planned before the step's changes, and then fresh ones, both to the state and to a copy restored from its checkpoint. The two always had the same log.
They refused the same 174 stale plans and no fresh one, and the fresh ones logged 392 renewals. No real processes were run.

By reading, the check and the planner call one function on the same replicated state, so a plan is refused only if that state has changed since. It reads no clock and goes through no hash table in order, and its logarithms are `libm`'s.
A job whose budget is not a number would never equal itself, and would stop every plan, but `Job::check` refuses such a job, so it is never due.
