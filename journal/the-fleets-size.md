# The fleet's size as a setting

**Problem.** Admission reckoned every cost for 40 million uploads a day, by a constant in the measured build.
The target is 400 million phones.

Most of that constant's effect turned out to be a unit. The limits on work and memory do not depend on the fleet, and that on disks is 859 bytes for each daily upload, stated as 32 GiB.
Only the room in a release really depends on it: with opaque keys, the gate must be 31 for 40 million, and ten times that for 400 million.

| Option, weighed on paper | Verdict |
|---|---|
| Put the size in what phones trust | It could never change, and a fleet grows |
| Give the logged size to the enclave | The enclave gives up a release as too large only if its job fails the limit on disks. A host that could change the size could then discard an admitted job's release, and two builds could disagree |
| Keep 32 GiB at any size | At 400 million, one day of one job on domains takes 26 GB of it. Raising the setting would take running jobs off offer |
| **Keep the unit, and hold only new jobs to the fleet's size** | Chosen. The enclave is unchanged |

The first version checked renewals too, since they pass the same admission. Raising the setting would then have ended a job a few weeks later. They are exempt: a release that outgrows its room already has its threshold raised.

A fleet below 40 million gains no room, since the protocol promises that much of every offered job. The choice of noise still guesses 40 million, so that one query compiles to one job wherever it is checked.

**The format.** An earlier release refuses a field that it does not know. So the configuration is written as format 3 only while `phones` is set, and an upgrade changes no byte of it.

**Left out.** Commit `6e780f4e` also scaled a plan's costs to the fleet, suggested coarser jobs, and raised an alert at 90% of the size. There a plan's own guess could refuse a job. Here only the deployment's setting does, since guesses are no part of a job.
