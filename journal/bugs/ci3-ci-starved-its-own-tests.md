# CI3: CI starved its own tests

**Found by** an independent test of `0a02a54c`. With nothing else on 32 cores, CI drove the load to 426, and eight tests and the taint check failed.

**How it showed.** A group gave no receipt for 14 s, `tally status` never passed after a replacement, rolling restarts left check-ins unfinished, and an enclave under Valgrind missed its five seconds.

**Cause.** The 41 heaviest tests began together, each pinned to four cores, beside every other stage. With a warm build, that was four compilers, `outside` and twelve enclaves under Valgrind. These tests hold servers to deadlines in real time.

We measured each test's processor time, its servers included, over its length.

| Tests | Cores in use |
|---|---|
| Most that start a cluster | 0.3 to 0.6 |
| Random faults | 0.6 to 1.4 |
| The demo and the console | 1.3 to 1.7 |
| The simulator's seeds, held to four cores | 1.6 to 3.3 |
| The SDK's crowds | 1.7 to 4.2 |

**Fix.** CI compiles first, then tests, and runs Valgrind last, one test at a time. There are three places for every four cores, and a heavy test takes several. No deadline changed.

**Test.** CI itself. None of these tests failed in two whole runs beside other work, with 16 and 20 places, at loads of about 55 and up to 197. Each of those runs failed only on a planted bug's patch that no longer applied.

**What it cost.** Those runs' tests took 1,258 and 1,150 s, against 387 s for 41 places on an idle machine.

**Not shown.** We did not make the 14 s without a receipt happen again, nor the status that never passed. So a fault of the system under extreme starvation is not ruled out. Nor was FL6, the failure of the six-hour outage's test, reproduced.
