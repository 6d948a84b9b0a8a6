# R8e: after a restore on a slow clock, one late watermark cost the open slots a second time

**How it showed.** It was found as a sibling of [R8d](r8d-one-old-disk-after-a-slow-restore.md), by a test of the aggregator's state. A group is restored on a slow clock, reports the loss, and restarts an hour later.
A witness then shows a watermark of another generation of the abandoned history, and the group gave up that hour too.

**Cause.** Evidence was dismissed only if its generation had a lower number than a start that had reported a loss, and clocks give those numbers.

**Fix.** A watermark names exactly one generation. It is now also dismissed if the ledger has that generation's first watermark before that of a start whose slots were given up.
That start had taken over the register, so this dismisses only what right clocks would have. A start that began empty does not count, since it is marked as reported before it has the register. Since R8f it counts once it has given up slots.

**Tests.** `p6_a_late_watermark_costs_nothing_more_although_a_slow_clock_numbered_the_recovery` failed before the fix, and passes with it.
`f13_a_loss_since_a_recovery_that_a_slow_clock_numbered_is_not_taken_for_the_old_one` demands that a loss in the recovery's own generation, or in a later one with a low number, is still reported.

**Cost.** The checkpoint's format changes: each of its 256 or more starts takes 16 bytes more.

## The attempt to break it

It found no short release. It found that the fix left out a group that was wiped, which is [R8f](r8f-one-old-watermark-after-a-slow-wipe.md).

**Run.** The same story on empty disks, with a slow clock and with a right one. The 1,000 seeds of `histories.rs`, whose cold starts now name real generations, so that disks reach this rule as well as watermarks.

**Read only.** A start is marked as reported only by a generation that has the register, and an earlier start is chosen only if it had ended those before it. So a generation that the ledger puts before it could give no later receipt.
A loss in the reported generation itself is still doubted. A generation that the ledger lacks is never dismissed by this rule.

**The test of R8d, which this change rewrote,** was as strict: it kept all three demands on the two hours. The restart that it added is needed for a real cold start to report that disk.
Now that R8d is fixed, the test plays the story both with that restart and without it, and both pass.
