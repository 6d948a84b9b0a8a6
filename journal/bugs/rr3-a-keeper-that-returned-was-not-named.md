# RR3: restarting keepers in turn stopped receipts for a second at each

An independent test of `7b0cf15e` found it.

**How it showed.** Four keepers were restarted one at a time, each after the last was ready. From the fourth restart on, receipts stopped for about a second at each.

**Cause.** A keeper's restart made each writer open a new segment, after a pause that doubled each time. That opening fell while the next keeper was down, so the segment named only three, and a seat that is not named never counts.
The writer then waited out another pause before it named the fourth, and the operator had stopped a third by then.

**Fix.** A restart is no reason to open a segment while a named keeper is silent, since a restarted keeper counts anyway. A writer probes an unnamed seat at every tick, and opens at once when it answers.
It skips the pause only every other time, so a keeper that comes and goes at most doubles the segments. In the same scene, no gap of sixteen passed 0.03 s.

**Cost.** Four small calls a second from each node, and not one, to a keeper that its segment does not name. Nothing for a check-in.

**What is left.** Opening needs the ledger. While that is down, a keeper or store that a segment does not name still never counts (RR6). To let it count changes what sealers may conclude, and needs the model check.

**Test.** `keepers_that_restart_in_turn_are_all_named_again_before_the_next_one_stops` in `model-check`. The writers' calls changed, so the test of long copying has new seeds, and still fails if a seed is too easy.
