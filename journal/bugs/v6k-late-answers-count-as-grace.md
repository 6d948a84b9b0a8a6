# V6k: a slot's grace runs while every answer to the fronts is late

**Fixed by [probes](../probes.md)**, and not in the way that is sketched below. Found by an independent tester, in the attempt to break the fix of [V6i](v6i-grace-ran-while-batches-got-no-answer.md).

**How it showed.** Everything from the aggregators to the fronts came two seconds late, for three hours. No upload got a receipt, no outage was recorded, and all 20 waiting phones were then told `closed`. No acknowledged upload was lost.

**Cause.** A front drops the answer to a reminder after one second, and so takes the group for out of reach. It then reports no failed batch, since a group that hears no front knows that it is not in service. But the group does hear the reminders, and counts them as service.

**What would fix it.** A reminder could also say that its front has lately had no answers, and the group could take that for no contact. This has not been tried.

**Test.** `slots::a_slot_keeps_its_grace_while_every_answer_to_a_front_is_late`, in `accidents`. It was expected to fail until then.
