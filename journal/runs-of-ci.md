# Runs of CI

Every run, with each failure's cause. A run that passes on a commit is recorded in a later one. The machine has 32 virtual cores.

| Commit | Conditions | Result | Cause |
|---|---|---|---|
| `259f7c71` | The tests of servers, 22 at once, beside eight builds | Stopped after about 20 passes, with no failure | It slowed the builds |
| `2bb30167` | A warm build | One test program did not link | We had killed an earlier build, and that spoilt the compiler's cache |
| `2bb30167` | The lane `waiting`, 22 at once, beside builds, other tests and thirteen simulations | Stopped after about 140 of 2,295, with no failure | The load reached 330. Clusters that starve use more of the processor, so CI cannot share a machine |
| `27793497` | Warm, on 24 cores | The build, the SDK, lints, fuzzing, the enclave and the doctests passed. So did `computing`: 447 tests, in 492 s at twelve places | |
| `cf0337b6` | `waiting`, 28 at once, at first beside `computing` | 2,301 of 2,302 passed, in 547 s | The list of files that may be `unsafe` lacked the nodes' copy of a test. It failed every time |
| `17f17f34` | `deadlines`, `outside` and `taint`, on 30 cores | 119 of 120 passed, in 724 s. The other two stages passed | `backlogs::a_group_loses_its_disks_…` demanded a loss when two disks of three are wiped. The third node had everything, and all 44 releases were right. The test stays for Raft. On nodes, two wiped disks must lose windows or count every acknowledged upload |
| `c58b4c8a` | A fresh clone, on a quiet machine | `fuzz` and `lint` failed, so the servers' tests did not run. `computing` passed, in 271 s | A fuzz target still called `Chain::next` in the old way. Only those two stages compile it, and they had last run before that change |
| `2163fe1d` | That clone, warm | All passed, in 1,544 s | |
| `2163fe1d` | Another machine, cold | 2,301 of 2,302 passed in `waiting`, so the later stages did not run | `creating_a_running_job_again_logs_…` logged a job by hand just as a front's first look for jobs without rolls was retried. That look now takes only jobs that were logged before the front started |
| `eaf1b6c1`, the first without Raft | Warm, beside two clusters under load and a build, at a load of up to 164 | `computing`, `outside` and `taint` passed. 1,879 of 1,883 passed in `waiting`, in 409 s. All 122 passed in `deadlines`, in 718 s | Four tests expected an old file's grants or endorsers to be ignored, and such a file is now refused. They failed every time |
| `e743b277` | A fresh clone, on a quiet machine | 424 of 425 passed in `computing`, so the later stages did not run | One more call by the fleet had changed every simulated schedule. In seed 10 of `restores-in-turn`, the simulator wiped the only ledger disk with a new build, though a restored peer still failed `/readyz` and said that it lacked blobs. It had asked only whether that peer served. It now heeds that problem too |
| `c65d3f36` | A fresh clone, on a quiet machine | All passed, in 1,466 s | |
| `c65d3f36` | Another machine, cold | All passed | |
| `dc7006b9` | Warm, beside clusters under load and two builds, at a load of up to 142 | `computing`, `outside` and `taint` passed. 1,996 of 1,999 passed in `waiting`, in 535 s | The list of files that may be `unsafe` lacked the event loop's one call. `nd52_…` moved the clock before every lost segment was sealed, and now waits for that; it had failed once more in six runs, and then passed twenty. In `leaks::p7_…` two nodes drew a draft in one run and one in the other. That depends on timing, and the test is unchanged |
| `dc7006b9` | The same, in `deadlines` | `regions::a_region_is_lost…` failed | Its list of the lost region's servers lacked the new standby issuer |
| `7b0cf15e` | A fresh clone, on a quiet machine | All passed, in 1,539 s | |
| `7b0cf15e` | Another machine, cold | All passed | |
| `3908870e` | Warm, at a load of up to 160 | The build, the SDK, lints and all 1,924 of `waiting` passed. We stopped `computing` | A run of `fuzz` just before lost its logs to this one, and gave no verdict |
| `4c3382bc` | Warm, beside a build | All 578 of `computing` passed, and `fuzz`. We stopped `deadlines` | |
| `b229b03a` | A fresh clone, with two builds beside its own | All passed, in 1,519 s | |
| `d3afcc8b` | A fresh clone | All passed, in 1,511 s | |
| `d3afcc8b` | Again, cold | 1,930 of 1,931 passed in `waiting` | A thawed issuer outbid its replacement (IS1) |
| `17524088` | Beside six builds, at a load of 160 | The build, the web package, the enclave and the doctests passed. We stopped it after 92 tests of `computing`, with no failure | Later fixes were waiting |
| `93e048dd` | `waiting` alone, at a load of up to 350 | 2,021 of 2,025 passed | Two `f9_` tests demanded no receipt for a repeat. An upgrade did not wait for its endorsers, which was a regression. `a_group_that_is_in_no_backup_is_rebuilt_…` ran out of time with a release on its way; a rest in planning may have caused that, and is gone, but that is not shown |
| `93e048dd` | `computing` and `deadlines`, likewise | 637 of 640 passed. We stopped `deadlines` after about 20, of which one failed | Two new assertions of the simulator were wrong for slow clocks. A store read a batch again for each repeat of its put, which failed `slow-reads`. The console's demo test met a regression of the console |

The simulator's seeds 1 to 2,000 all passed on nodes at `a2f7b9e4`. That has the new rule for sealing and the mended refill, and lacks the last change to how a count reads ahead.
At `2163fe1d`, 202 of the seeds from 2,001 on passed before we stopped them, and none failed.
