# V4, K9: a leader that could not do its work kept leading

Found by the independent review of `998b8ca`.

**How it showed.** A leader that accepted no connection stopped uploads for as long as that lasted. One that alone could not reach the ledger stopped releases, and a ledger's leader that alone could not reach the witnesses stopped time.

**Cause.** A leader gave way only when it lost its quorum, and its heartbeats go out on its own connections.

**Fix.** `Replica::stand_aside` passes the lead to the next voter in turn, and the machine then lets others campaign first for 30 s. It still stands after 1.5 s with no leader, so a fault that all share cannot leave a group without one.
Its handovers are spaced from 10 s to 5 minutes apart. A leader stands aside when a majority of the machines have twice failed to dial it, which it asks of them every 3 s. It also does so after ten seconds
in which it could not follow the ledger or, in the ledger, reach a quorum of witnesses. Wrong clocks are no reason, since the lead would then seek out a replica with the same error.

**Tests.** In `replica`'s `group`: `two_healthy_replicas_commit_while_nobody_can_dial_their_leader`, `the_lead_passes_on_until_it_comes_to_a_machine_that_can_do_its_duty`
and `a_group_in_which_all_stand_aside_still_elects_a_leader`. The spacing has the unit test `a_fault_that_lasts_passes_the_lead_on_ever_more_slowly`.

**Cost.** A handshake from each follower every 3 s. While the ledger or the witnesses are really down, the lead goes round, and each turn delays commands for a moment.

## The attempt to break it

40 new seeds of `sick-minority` passed, among whose faults is a machine that nobody can dial. By reading, no machine holds back for more than 1.5 s without a leader. No test covers the two duties, of following the ledger and of reaching the witnesses.
