# Admitting jobs

**The problem.** A phone protects itself silently, so a job that passes its limits gives a short total and no error. Three
routes logged jobs, each with its own check. The JSON route had no check of privacy at all, so 400 saved phones came out
as about 200, with no hour missed. None checked what a phone must download, so one long list made every phone drop the offer.

Looking for more of the kind found four. Sizes were summed over the jobs of an hour, but an offer holds those of a whole day.
A new phone's view holds every job's entry, so some 70 wordy jobs passed its 4 MiB. A job could start in the hour that had begun.
And two fronts could each give away the same room.

**The check** is now the crate `admission`, which takes its limits from `phone`. A job's entry gives the length of each list,
so the check needs no blob.

**Races.** Three ways were weighed on paper.

- *Check again after logging, and retire the loser.* It needs nothing of the ledger. But the loser stays in the public log,
  where the auditor counts its cost, and its id can never be used again.
- *Let the ledger's state machine run the check.* Replicas would have to agree on floating point, and each change of the
  limits would change what the replicated log means.
- **Compare and swap.** Chosen. The front says how many jobs it saw, and the ledger appends only if that is still the number.
  The loser checks again.

The planner also runs the check, oldest job first, for jobs that the operator appends himself. An offer that he writes by hand
cannot be prevented, so `hours_missed` replays the phones' decision for each hour.

**Test deployments.** Simulated phones answer anything, and their workloads would not pass. Lifting the limits for every test
deployment was simplest, but it is where people try the SDK, whose phones have the real limits. So the limits are lifted only
beside a job that real phones would refuse by itself. Every simulation has one.

**A frozen front.** Moving lists out of a job encoded it once for each dimension, on the threads that pass on uploads. Sizes
are now checked first, in one pass, and all work that grows with a request or a release runs on at most two other threads.

**Names.** A name meant its newest job, so a successor hid the running one. A name now covers all its jobs, and two cannot
share an hour. Demanding that they have the same columns was rejected: adding a count to next month's job is ordinary.
