# SD12: jobs were admitted for which phones' meters had no account

**Found by** an independent test of `7b0cf15e`.

**How it showed.** With 135 typical jobs, each amended once, a phone held back from 15 of them, though it had spent almost nothing.

**The cause.** A meter has 512 accounts, and a retired or amended job keeps its own until it would have ended. Admission knew nothing of that, nor of the 256 jobs whose steps a phone follows.

**The fix.** A front counts both, with every job that has begun and every renewal, and refuses the job that would pass either (`lib/admission/src/memory.rs`).

**The cost.** A deployment with 200 typical jobs can amend about 50 of them within their length. Up to 256 jobs, the check only counts them.

**The test.** `no_job_is_admitted_for_which_a_phones_meter_has_no_account`. The amendments were played on a real deployment: 119 were admitted, 16 refused, and the phone answered all 135 jobs.

**What else was considered.** More accounts, or none for jobs whose budgets cover their worst case, would not help the phones in the field, so admission would have had to keep to 512 anyway.
