# R8g: after a wipe whose generation had the number of an old one, a late watermark cost the open slots a second time

**How it showed.** In the model, at seed 7456 of `p6_no_evidence_from_before_a_reported_rollback_costs_another_slot`. A start on empty disks got the very number of a generation that it replaced.
Evidence of that generation later cost the open hour. No number was wrong. On real hosts it takes a wrong clock that gives the same millisecond twice.

**Cause.** [R8f](r8f-one-old-watermark-after-a-slow-wipe.md)'s rule needs such a start to give up slots whenever the numbers could mislead. It did so for a higher number, and the numbers dismiss only a lower one.

**Fix.** It does so for an equal number too.

**Test.** `p6_a_late_watermark_costs_nothing_more_although_a_start_on_empty_disks_has_its_number` failed before the fix, and passes with it. So do 8,000 seeds of each of the model's tests, and 60 of the simulator.

**Cost.** As with a higher number, a key that is made before that start has taken over loses the slots that have begun.

## The attempt to break it

**Run.** The model seldom draws two equal numbers, so for one run its wrong clocks read only 0 to 3, which makes ties common. Without the fix, the test of old evidence then failed at seed 22. With it, 8,000 seeds of each of the three tests passed.
That change to the model was not kept.

**Read only.** The fix only adds a doubt, which takes the same path as that of a higher number, so it cannot leave a release short. An equal number that comes later in the ledger is still doubted, since `has_reported` demands a lower one.

A tie is easier to get than this page says. A generation's number is at least one more than the highest on its disks. So while the clock is behind that number, two starts from one backup get the same number, at any two moments.
If the backup holds no key, they meet this rule, and the fix covers them.
