# A sandbox for one phone

**The problem.** To see one number from their own app, a developer needed 280 scripted phones and a clock that was moved by hand. A cohort needs 100 phones, a job starts at midnight, and its release comes an hour after its day.

| Option | | |
|---|---|---|
| Surround the real phone with simulated ones | Its event is lost in the noise, as it should be | The demo |
| Print uploads at the front | The front cannot read them, and a build that could would test nothing | Not built |
| A server inside the SDK | A ledger, a chip and the SQL compiler in a second library for each system | Not built. `testCounts` serves unit tests |
| A clock that runs fast all the time | A check-in takes seconds, and its slot could close under it | Not built |
| **A test deployment whose clock stands still, and leaps a day after each upload** | Every server is the real one, and the phone verifies all that it would | Chosen |

**Why it cannot pass for a private deployment.** It needed no new format. `no_noise_jobs` is already in the trust file that an app ships, and every enclave's attestation is bound to that file.
A phone's own limits refuse such jobs until the app calls `testSandbox()`, and that call throws unless the file has the flag. So a sandbox's files in a released app give empty uploads,
and the call in a released app fails at the first launch. Only both mistakes together give counts away, and then to a deployment whose keys were deleted when it stopped.

**What it does not show.** It has no tokens, no relay and no meter. The phone's own clock does not leap, so the daily work's timetable, and jobs by whole days, still go by real days.
