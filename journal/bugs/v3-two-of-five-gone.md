# V3: with two of five replicas gone, every restart stopped the group

Found by the independent review of `998b8ca`.

**How it showed.** After any survivor restarted, the group waited for one of the dead machines until `tally machine lost`, and did so again at the next restart.

**Cause.** A quorum must stay a majority of five, so four voters must stay, and the second dead machine remained a member for good. Every cold start awaited it.

**Fix.** The leader gives the seat of such a voter to an id that nobody runs, provided that a majority of the machines stay real members. A cold start does not await an empty seat.

**Why it may wait for fewer.** An empty seat stores nothing and promises nothing. So once that change is committed, every quorum is three real members, and so is every majority that founds a generation from it, since all real members are awaited.
That is the invariant of `cold_start.rs`, exactly as after a removal. Until the change is known to be committed, the old membership still names the machine.

**Tests.** `with_two_of_five_machines_gone_the_others_restart_without_an_operator` in `replica`'s `group`, the unit test `a_failing_voter_that_cannot_be_spared_leaves_an_empty_seat_until_a_machine_returns`,
and `walks_of_five_machines_lose_nothing` in `model`.

**Cost.** Two more entries. `tally status` still lists the machine of an empty seat among the voters.

## The attempt to break it

By reading, for every size of group: a seat is emptied only while more than a majority are real, a real voter is removed only from a set that a promotion has just enlarged, and no process can draw a seat's id.
A machine stops being awaited only once the membership without it is known to be committed. The new seeds of `sick-minority` and `long-chain`, 160 in all, which draw groups of three or five, found nothing.
