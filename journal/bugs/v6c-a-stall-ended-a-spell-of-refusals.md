# V6c: a front's stall made a long spell of refusals count as service

**How it showed.** Two witnesses were down for 25 s, at a group to which 20 s are an outage, and the clock moved on three hours. The front froze for 4 s in the middle. Soon after the witnesses returned, the slot closed, and a phone that had been told to retry was told `closed`.
No acknowledged upload was lost.

**Cause.** A spell of refusals ended after two seconds without one, even if nothing at all had been heard in that time. Neither the silence nor the spell on either side of it was long enough to be an outage.
So a group whose fronts stalled once a minute could refuse every phone for hours, and count that as its slots' grace.

**Fix.** Only two seconds of service end a spell, and one contact shows at most one second of it.

**Tests.** `a_spell_of_refusals_is_ended_by_service_and_not_by_silence`, in `aggregator-host`, and `f9_without_two_witnesses_uploads_are_refused_and_their_slot_waits_for_them`, in `accidents`, failed without the fix and pass with it.
The second could not have seen this until [it was mended](k22-one-forgetful-witness-hid-a-rollback.md#the-test-did-not-see-whether-the-slot-waited).

**Cost.** Two short spells with only silence between them are now one, which can lengthen a slot's grace. A leader that learns of service only from its followers' commits needs three looks at them to end a spell.

## The attempt to break it
Someone who did not write the fix attacked it, found no fault, and changed no code.

**Run.** The front was kept from the leader, two witnesses were down for 20 s at a group to which 10 s are an outage, and the clock moved on three hours. Such a leader hears no refusal, and could take its followers' commits for service.
A late upload was still saved, in one run without a restart of the front and in one with it. The likely reason is that a leader which cannot reach the witnesses passes the lead on, but the logs were not read to confirm that.

**Only read.** Whether a spell can fail to end:
- Fronts remind four times a second, with or without uploads. So in a healthy or idle group a spell ends about two seconds after its last refusal, as before, and rare refusals do not join up.
- Followers hear the reminders too, so a new leader brings no old spell. One that no front reaches needs three looks at commits, as the cost says.
- A front that keeps naming an unknown offer keeps a spell going beside a healthy front. That is [V6](v6-grace-ran-while-uploads-were-refused.md)'s cost, and is no worse now. A slot is due after 24 hours in any case.

Whether an outage can still count as grace. These faults were older than the fix, and are now fixed as [V6d](v6d-short-breaks-did-not-add-up.md), which replaced spells with a deficit, and [V6e](v6e-a-restart-hid-an-outage.md):
- A silence before the first refusal or after the last is not added to the spell. So a silence, a spell and a silence, each just under the threshold, go unnoticed: nearly three minutes in a real deployment.
- A replica that restarts forgets its spell. If it then leads, up to one threshold of refusals counts as service.
- A healthy front's reminders end a spell while the only front that names an unknown offer stalls.
