# R8e: after a restore on a slow clock, one late watermark cost the open slots a second time

**How it showed.** It was found as a sibling of [R8d](bug-r8d-one-old-disk-after-a-slow-restore.md), by a test of the aggregator's state. A group is restored on a slow clock, reports the loss, and restarts an hour later.
A witness then shows a watermark of another generation of the abandoned history, and the group gave up that hour too.

**Cause.** Evidence was dismissed only if its generation had a lower number than a start that had reported a loss, and clocks give those numbers.

**Fix.** A watermark names exactly one generation. It is now also dismissed if the ledger has that generation's first watermark before that of a start whose slots were given up.
That start had taken over the register, so this dismisses only what right clocks would have. A start that began empty does not count, since it is marked as reported before it has the register.

**Tests.** `p6_a_late_watermark_costs_nothing_more_although_a_slow_clock_numbered_the_recovery` failed before the fix, and passes with it.
`f13_a_loss_since_a_recovery_that_a_slow_clock_numbered_is_not_taken_for_the_old_one` demands that a loss in the recovery's own generation, or in a later one with a low number, is still reported.

**Cost.** The checkpoint's format changes: each of its 256 or more starts takes 16 bytes more.
