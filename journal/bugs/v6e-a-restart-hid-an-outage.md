# V6e: a restart in the middle of an outage hid it

**How it showed.** At a group to which 20 s are an outage, the front froze. The group restarted 14 s later, and after 14 s more the clock moved on three hours. The slot closed, and a waiting phone was told `closed`.
Found by reading the code, in a review of the fix of [V6c](v6c-a-stall-ended-a-spell-of-refusals.md).

**Cause.** How long a break had lasted was known only to each process.

**Fix.** The leader records its [deficit](v6d-short-breaks-did-not-add-up.md) in the replicated state whenever it changes by a whole second. A new leader starts from the greater of that and its own.

**Test.** `slots::a_slot_keeps_its_grace_although_its_group_restarts_in_the_middle_of_an_outage`, in `accidents`, failed without the fix.

**Cost.** A new command, about once a second during the first minute of a break and the minute after it, and never in a healthy group. A group's snapshot grows by eight bytes, so its format has changed.

## The attempt to break it

An independent tester cut the fronts off, and restarted the whole group every 15 s, and in another run only its leader. Both times the outage was logged, and all 20 waiting phones were saved.
