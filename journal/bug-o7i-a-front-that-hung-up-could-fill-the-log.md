# O7i: a broken front that hung up early could fill the log with revocations

**How it showed.** A caller with a front's token and key reported 600 new powers at a time as taken out, and hung up before each answer. The ledger logged 12,600 revocations that it had not counted, though [O7d's fix](bug-o7d-a-power-that-was-taken-out-came-back.md) allows a node 1,024 in all.

**Cause.** The ledger logged the revocations first, and counted them in a second step, which it never took once the caller had gone.

**Fix.** It counts them first. A node whose revocations are counted but not logged reports them again, and answers no token until they are logged.

**Test.** `mishaps::a_broken_front_that_hangs_up_early_revokes_no_more_than_one_that_waits`, in `commands`. It failed as above before the fix.

**Cost.** None.
