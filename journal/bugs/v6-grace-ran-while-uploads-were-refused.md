# V6: a slot's grace ran while its group refused every upload

Found by the independent review of `998b8ca`.

**How it showed.** A group was cut off from the ledger for three hours, and a new job changed the offer. The group told those phones to retry. Two seconds after it
had caught up, it closed their slots, and all 20 phones lost their day.

**Cause.** A front's reminder counted as service whenever the group had a quorum, and so did every commit.

**Fix.** The reminder names the offer that the front shows. While the group has not read that offer, or cannot reach two witnesses, it is out of service, whatever else it
commits. As with a silence, a spell of under a minute is ignored. An outage of the ledger in which the offer does not change still delays nothing.

**Test.** `f5_a_slot_keeps_its_grace_while_its_group_refuses_uploads_for_an_offer_that_it_has_not_seen`, in `accidents`.

**Cost.** A reminder grows by 33 bytes. One front that names an offer which does not exist can delay closes, by 24 hours at most.

## The attempt to break it

Other reasons for which a group with a quorum refuses uploads were tried. One was missed: [the wait for a third witness after a cold start](v6b-grace-ran-before-the-register-was-taken-over.md).
A leader that no front reaches hears no reminder. By reading, that is covered: a leader that cannot follow the ledger passes the lead on, followers note refusals too, and service resumes only through the ledger.
