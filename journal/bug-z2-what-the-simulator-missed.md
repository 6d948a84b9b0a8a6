# Z2: the simulator could not find R1 to R5

This is mended only in part, and is still a known issue.

**How it showed.** All but three of 10,000 seeds passed, while one lost disk could lose uploads and one hung disk could stop a group.

**Cause.** A round had at most nine faults, and service was demanded only after all had been repaired. No disk hung, no restore took time, and a cut always stopped dials both ways.

**What is done.** Three kinds of round are among the defaults.
- `long-chain` has up to sixty absences without a repair.
- `sick-minority` leaves a minority dead, with hung disks, unable to dial or unable to be dialled. It demands service meanwhile, through restarts of the others, and bounds the number of cold starts.
- `slow-restore` has restores of up to 130 s.

Before the fixes of R4, V3 and R5, `sick-minority` failed 18 of its first 24 seeds, and `slow-restore` 5 of 12. With them, all pass.

**What is left.** The last two rounds play only in the replicas scenario. No machine is replaced or declared lost, no chip is unendorsed, and no deployment lasts over 30 hours.
The default rounds have not been played with each of the fixes of R1 to R5 taken out in turn.
And in the replicas scenario, about one `lost-majority` seed in 150 fails wrongly: it gives a wiped machine an old disk as well, which is a rollback that only witnesses could reveal.

**Tests.** `a_long_chain_of_absences_…`, `a_group_serves_and_restarts_while_a_minority_stays_sick` and `a_replica_whose_restores_are_slow_catches_up_while_writes_go_on`.
`known_issue_z2_the_simulator_replaces_machines` stands for what is left.

**Cost.** A seed that draws one of these rounds plays some minutes more of simulated time.
