# FL16: witnessed time stood still after a jump of a test's clock

Found by a run of CI in a fresh clone of `259f7c71`, on a busy machine.

**How it showed.** `f13_a_group_that_finds_two_empty_registers_…` failed in `Stage::start`, before any fault. The ledger had the offer, but "the front's view is behind" for two minutes, and no server logged anything.

**Wrong guess.** The front's first call, to `ledger-3`, had been refused, and `ledger-2` led. So we first read how a front chooses a replica, and how a follower learns of a checkpoint. We found no fault there. The message
also covers a view whose *slot* is old, and that comes from witnessed time.

**Cause.** After each round the ledger's leader waits until its checkpoint is five minutes old. It read the clock once for that age, and `Clock::sleep` read it again for the start of the wait. A jump between the two was in
neither, so the leader waited five real minutes. A stage moves its clock just after its job is witnessed, which is the very moment of those readings. The gap is some microseconds, unless the thread is preempted.

**Evidence.** With the gap widened to 400 ms, that test failed with those words in one run of two. With the fix and the same gap it passed in both. The original run left no trace that could confirm this.

**Fix.** `Clock::sleep` begins the wait, and only then asks how long it is. `a_jump_just_after_a_sleeper_has_read_the_clock_wakes_it` fails in the old order.

**Real deployments** sleep on the monotonic clock, and never met this.
