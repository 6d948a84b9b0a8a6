# V6i: a slot's grace ran while reminders passed and batches got no answer

Found by an independent tester, in the attempt to break the fixes of [V6d](v6d-short-breaks-did-not-add-up.md) and [V6f](v6f-grace-ran-while-witnesses-were-slow.md).

**How it showed.** Each sync of a group's three disks took 3.5 s, for three hours. No upload got a receipt, but no outage was recorded, and the slots closed. Every phone that had sealed meanwhile was told `closed`.
So it was when the links from the fronts to the group stalled at any large packet. No acknowledged upload was lost.

**Cause.** Service was inferred from reminders and heartbeats, which need no disk and no large packet. Each earlier fix added one cause of missing receipts that the group could see for itself. Nobody reported the outcome.

**Fix.** The front does. When it gives up on a batch although the group has said throughout that it has a quorum, its reminders say so, and the group takes each for a refusal.
That lasts until a batch is committed, or for as long as the failed one took, which is at most six seconds.

**Test.** `slots::a_slot_keeps_its_grace_while_reminders_pass_and_batches_get_no_answer`, in `accidents`, failed without the fix. Both of the tester's scenarios were run again, and held.

**Cost.** A `Reminder` has one more field, so fronts and aggregators must both have this fix. Overload that keeps a front's batches from being answered now delays closes too, for 24 hours at most.

The sign comes only from batches. If they are rarer than about one in five seconds, retries included, such an outage may not add up to one.

## The attempt to break it

An independent tester found [V6k](v6k-late-answers-count-as-grace.md), which this fix misses, and [V6l](v6l-one-sick-front-holds-up-releases.md), which it caused.
