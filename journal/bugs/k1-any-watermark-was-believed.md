# K1, T2: any watermark was believed

Found by the independent review of `998b8ca`.

**How it showed.** One address of group 0 led for five seconds to a machine of group 1. With every disk whole, group 0 reported its open slots lost.
One request with a front's token did the same.

**Cause.** Fronts remembered each group's watermark and showed it to the group. A watermark named no group and carried no proof, so a group took any that it
did not know for a rollback of its own.

**Fix.** Fronts no longer see or show watermarks. [The witnesses keep them](k2-a-rollback-went-unseen.md), each signed by the hosts together with its
group's number, and a group believes only those. A front also names the group that it means in the header `tally-group`. Another group answers 503 `wrong_group`,
which the front logs. That also covers the question of which releases a group still holds, where the wrong group's answer made a front call a release lost.

**Tests.** `an_address_that_leads_to_another_group_gets_a_clear_error_and_loses_nothing` and `a_watermark_that_a_front_made_up_loses_nothing` in `attacks`, and
`a_stranger_stores_no_watermark_and_a_witness_can_neither_invent_one_nor_answer_for_another` in `witness`.

**Cost.** `/v1/watermarks` became `/v1/reminder`, and a request without the header is refused, so fronts and aggregators must be upgraded together.
The hosts of all groups still share their secrets, so whoever breaks into one can speak for another group.

## The attempt to break it

T2's first case, a wrong address just after a power cut, was run again and loses nothing. It is now `f13_an_address_that_leads_to_another_group_after_a_power_cut_loses_no_slot`, in `accidents`.
By reading: a write that is replayed at a witness, and a genuine watermark that a lying witness picks, are both ones that the group accounts for, and a write is bound to its group's number. Nothing broke.
