# R3: a replacement that waited for its endorsers got a vote, and a rolling restart stopped the group

Found by the independent review of `998b8ca`.

**How it showed.** With one machine unendorsed, the two others restarted in turn. After the second restart nothing was saved, and the leader said that all was well.

**Cause.** The first restart took a cold start, which gave the replacement a vote. It answered heartbeats and took no entry. So it kept in office a leader that could commit nothing, not even the admission of the restarted machine,
and while there was a leader nobody began a cold start.

**Fix.** A leader that has committed nothing of what it has for 15 s is *stuck*. It no longer reports that it leads, says why it is not ready, and tries to pass the lead on. It also refuses commands, which bounds
the entries that any stall can leave uncommitted (part of T4). A voter that answers, and for 15 s takes none of the committed entries that it lacks, becomes a learner. It is not removed, since it may be receiving a large checkpoint.

**Tests.** In `replica`'s `group`: `a_rolling_restart_works_while_a_replacement_takes_no_entries` and `a_leader_that_can_commit_nothing_stops_adding_to_its_log`.
In `accidents`: `a_rolling_restart_works_while_a_replacement_waits_for_its_endorsers`. The walks in `model` demote voters at random.

**Cost.** A second restart that comes within 15 s of the first stops receipts for about 20 s.

## The attempt to break it

By reading only. A demoted voter stays a member, so cold starts still await it, and a leader that is stuck only refuses commands and stops saying that it leads. Safety rests on neither. Nothing was found.

A later review checked by reading that a demoted voter still counts when a cold start [goes on without a hung disk](r4b-a-restart-beside-a-hung-disk.md). That is safe, since every later cold start awaits it.
