# K23c: a front that started did not always give the ledger its releases back

**How it showed.** `f10_a_release_that_was_served_is_not_called_lost_after_its_group_is_wiped_too` failed once on a busy machine. The front that came back had the release's numbers on its disk,
and its log shows that it never gave them to the ledger. So at the other front the release stayed pending.

**Cause.** A front gives its copies back each time that it regains the ledger. At its start it first began to follow the ledger, then read its disk, and only then began to listen for that news.
If the ledger answered before the disk did, the news was missed, and nothing was given back until the next break in contact.

**Fix.** The task that gives copies back looks at the present state of the contact when it starts (`front/src/blobs.rs`). Nothing else waits for changes in that state.

**Test.** `spare_copies_are_offered_to_a_ledger_that_was_reached_before_they_were_opened` in `front` failed without the fix, and passes with it.

**Cost.** None.

## The attempt to break it

`f10_a_release_that_was_served_is_not_called_lost_after_its_group_is_wiped_too` was run again on a busy machine, and passed both times. The fix closes its own race, but giving back still hung on seeing a break in contact.
A front that was frozen through the whole outage saw none. That was shown on real processes, and is fixed as [K23d](k23d-a-frozen-front-gave-nothing-back.md). Neither fault let a release be called lost.
