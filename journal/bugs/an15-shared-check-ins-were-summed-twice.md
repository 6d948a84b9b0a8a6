# AN15: a sum over a retired job and its replacement had their shared check-ins twice

**Found** by an independent test of `0a02a54c`. It said "3000 check-ins" for 2,000.

**Cause.** A retired job's last release overlaps its replacement's first, and the sum added each release's check-ins and phone-days.

**Fix.** It takes each hour's check-ins, and each day's phone-days, once.

**Test.** `lacks::a_sum_over_a_retired_job_…`. **Cost:** none.
