# CI2, FL1, FL3: a fleet's clock outran the servers

**Found by** an independent test of `0a02a54c`, in which CI failed twice out of twice.

**How it showed.** The smoke test said "column 0 passes with half its variance". The test of late uploads carried nothing, or lost too many days. Two tests that wipe disks ended with "not enough evidence". No promise was broken in any of them.

**Cause.** A run plays a day in some seconds, and strikes at fixed times, whatever the servers have managed. On starved cores it ended, or lost its disks, before there were uploads and releases to judge. So the tests were wrong: their assertions needed evidence, and nothing made sure of it.

**Fix.** A workload's `paced_s` stops both of the run's clocks at each hour, until all is done that was due an hour before: witnessed time, the check-ins that the servers owe an answer, and the releases. What the workload loses or delays on purpose is not waited for, and lasts as many simulated hours as before. Ten seconds without progress fail the run, as they do under random faults. We first allowed a minute for each hold, and an independent reader called that looser than the old tests. Those could also fail by a shorter stall, which no promise rules out.

Four tests of phones are paced throughout. The five that lose most disks are paced only up to their fault, so that recovery still races the clock. No workload, seed or assertion changed.

**Tests.** Each ran once on one core beside busy loops, on a machine with a load of 55 to 90.

| Test | Busy loops | Before | After |
|---|---|---|---|
| Smoke | 2 | Failed as in CI: 173 of 2,372 saved | Passed: 2,370 saved, in 71 s |
| Late uploads | 3, and 9 | Passed | Passed |
| A lost majority | 7 | Passed | Passed |

So only the first failure was made to happen. That the others have the same cause is inferred from CI's output. `paced_clocks_stand_at_each_hour_until_they_are_let_past` tests the clock itself.

## Options, and wrong guesses
- **Slowing the clock by the kernel's figure for starvation** would cover every fleet, but is a guess and no condition, and would stretch the ten seconds that recovery is allowed.
- **Stopping the clock at the moment that the cluster falls behind** lets a server that reads the plan late run ahead, and then go back. So the plan always ends in a stop, which is moved on. A late reader is only ever behind.
- **Crawling in place of stopping** changes how many probes make an hour's grace.
- **Waiting for each release an hour after it was due** held the clock at every hour, even on idle cores, where an hour lasts 0.2 s. The test of late uploads took 139 s. A release has 1.5 s first.
- We suspected the disk. Beside fourteen tests and five builds, a sync took 0.6 ms at the p99.

## What is not paced
Random faults, outages, changes by the operator and rolling restarts keep real time, since a held clock would hide the stalls that they look for. They still need their share of a core, which [CI gives them](ci3-ci-starved-its-own-tests.md). At a load of 130, with its generator 9 s behind, a rolling restart had 2 of 1,784 uploads refused as late.
