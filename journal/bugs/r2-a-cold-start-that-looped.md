# R2, O13: a cold start looped, and the group then gave up whole slots

Found by the independent review of `998b8ca`.

**How it showed.** One machine answers calls but cannot dial. After a power cut the two others served nothing, and went through 513 generations in twenty minutes. When the fault healed, saved uploads were reported lost.

**Cause.** The last machine won among equal logs. It appended a generation's first entries and could not be elected, so its log was now the most advanced, and it won every later attempt.
All those generations were then applied at once, and pushed the last real one out of the 256 that the aggregator remembered.

**Fix.** Among equal logs the coordinator's wins, since it has just dialled everyone. Any other winner must first show that it can dial a majority, before anybody is asked to promise.
If the most advanced log is only on a machine that cannot, the group waits, appends nothing, and names that machine. It is never passed over, since nobody can know that its last entries are uncommitted.
The aggregator no longer forgets any generation, so an honest watermark is recognised however old it is.

**Tests.** `an_honest_watermark_causes_no_doubt_however_many_cold_starts_have_followed`, in `aggregator-host`. In `replica`'s `group`: `a_cold_start_does_not_choose_among_equal_logs_one_whose_machine_cannot_dial`, `four_machines_that_reach_each_other_start_although_the_fifth_reaches_only_one`
and `a_cold_start_waits_and_adds_nothing_while_nobody_can_copy_the_best_log`. `make long-accidents` runs `a_machine_that_cannot_dial_for_twenty_minutes_loses_no_slot` on real processes.

**Cost.** One more round trip, when the winner is not the coordinator. The peers' protocol has a new message. A group's state grows by 41 bytes with each cold start after the 256th.

## The attempt to break it

40 new seeds of `sick-minority` passed, which bounds the cold starts that one restart may cause. The loop is gone, but the wait has no end: if the machine that cannot dial has just one entry more than the others,
two healthy replicas save nothing. That was reproduced, and is fixed as [R2b](r2b-the-best-log-could-not-dial.md), which also replaced the test that demanded the wait.

For O13, by reading and by running its state test: only blanks ever leave the list of generations, and the list is in every snapshot, so a witness that returns with a very old watermark causes no doubt. The first case, with 256 cold starts of real processes, was not run again.
