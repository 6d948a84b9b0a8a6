# O7i: a broken front that hung up early could fill the log with revocations

**How it showed.** A caller with a front's token and key reported 600 new powers at a time as taken out, and hung up before each answer. The ledger logged 12,600 revocations that it had not counted, though [O7d's fix](o7d-a-power-that-was-taken-out-came-back.md) allows a node 1,024 in all.

**Cause.** The ledger logged the revocations first, and counted them in a second step, which it never took once the caller had gone.

**Fix.** It counts them first. A node whose revocations are counted but not logged reports them again, and answers no token until they are logged.

**Test.** `mishaps::a_broken_front_that_hangs_up_early_revokes_no_more_than_one_that_waits`, in `commands`. It failed as above before the fix.

**Cost.** None.

## The attempt to break it

Its test was run again, and passed. The rest was by reading, and found nothing. Every id that is logged is among those that were counted. A caller who hangs up between the two steps leaves its revocations unlogged, so the node's next report is still news and logs them.
One who hangs up during the count frees the lock before that is applied, so several counts could pass the bound together while the ledger's disks stall. That was not run. None of those requests goes on to log anything, and once they are applied the node is refused.
