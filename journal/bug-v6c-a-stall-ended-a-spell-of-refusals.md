# V6c: a front's stall made a long spell of refusals count as service

**How it showed.** Two witnesses were down for 25 s, at a group to which 20 s are an outage, and the clock moved on three hours. The front froze for 4 s in the middle. Soon after the witnesses returned, the slot closed, and a phone that had been told to retry was told `closed`.
No acknowledged upload was lost.

**Cause.** A spell of refusals ended after two seconds without one, even if nothing at all had been heard in that time. Neither the silence nor the spell on either side of it was long enough to be an outage.
So a group whose fronts stalled once a minute could refuse every phone for hours, and count that as its slots' grace.

**Fix.** Only two seconds of service end a spell, and one contact shows at most one second of it.

**Tests.** `a_spell_of_refusals_is_ended_by_service_and_not_by_silence`, in `aggregator-host`, and `f9_without_two_witnesses_uploads_are_refused_and_their_slot_waits_for_them`, in `accidents`, failed without the fix and pass with it.
The second could not have seen this until [it was mended](bug-k22-one-forgetful-witness-hid-a-rollback.md#the-test-did-not-see-whether-the-slot-waited).

**Cost.** Two short spells with only silence between them are now one, which can lengthen a slot's grace. A leader that learns of service only from its followers' commits needs three looks at them to end a spell.
