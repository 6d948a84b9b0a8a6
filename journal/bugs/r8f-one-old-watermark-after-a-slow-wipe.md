# R8f: after a wipe on a slow clock, one late watermark cost the open slots a second time

**How it showed.** An attack on [R8e](r8e-one-old-watermark-after-a-slow-restore.md) found it, and so did the check of the promises, in the run `slow-wipes-3`. A group starts on empty disks with slow clocks, and reports its loss.
Later it restarts, and one witness shows a watermark from before the wipe. The group gave up its open slots again. No number was wrong.

**Cause.** R8e's rule left out a start that began empty, because such a start is marked as reported before it has the register. So the clocks' numbers decided.

**Fix.** Such a start counts once it has given up slots, which it does only after it has taken over the register. That is the same condition as for any other start.
It always gives them up when the numbers could mislead: a start with no keys doubts every generation with a higher number that it finds before its own in the ledger.

**Test.** `p6_a_late_watermark_costs_nothing_more_although_a_slow_clock_numbered_a_start_on_empty_disks` failed before the fix with the slow clock, and passes with it.

**Cost.** None.

`slow-wipes-3` was played again with the fix, on real processes, and lost no hour to the old disk in either of its rounds.

## The attempt to break it

**Run.** `p6_no_evidence_from_before_a_reported_rollback_costs_another_slot` in the model fails at its third seed without this fix. With it, the first failure was at seed 7456, where two numbers were equal. That is [R8g](r8g-a-wipe-with-an-equal-number.md).

**Read only.** `History::report` is reached only once this generation has taken over, so the last start is always its own.
