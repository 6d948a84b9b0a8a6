# Z2b: the judge faulted a true `closed` from a key that had come back

**How it showed.** Seed 39 of the simulator's deployments broke `closed-was-true`, once the rounds had changed for [Z2](bug-z2-what-the-simulator-missed.md). A group lost all its disks, and logged the later slots of its lost key as `unused`.
Two of its disks were then put back to copies that had the key. It answered `closed` to seven uploads that phones had sealed to that key, for a slot that was not yet due.

**Cause.** The judge was wrong, and not the group. Releases do not wait for a slot that is `unused`, so no upload can count in it, and a receipt of `saved` would be a lie. A phone that sees that close in the ledger gives up its upload in the same way.
But the judge excused an early `closed` only where the group had logged the slot as `lost`.

**Fix.** It is also excused if the ledger has that very key's slot as `unused`, and the key's group lost most of its disks after the key was logged, before the slot began, and before both the close and the answer. `docs/promises.md` lists the case.

**Test.** `a_key_that_was_lost_and_came_back_may_call_closed_the_slots_that_were_logged_as_unused`, in `checker`. It also demands a failure for another group's loss, for no loss, for another slot, for a key that is newer than the loss, and for a slot that had begun.
That test passes, but was not run without the change. Seed 39 passes too, which shows little, since its run differed in the new build.

**Cost.** None to the system.
