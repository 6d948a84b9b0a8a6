# AP8: phones that never answer a long job again were counted as able to

**Found** by an independent test of `0a02a54c`. A phone that opts out and in answers nothing for 28 days. After that it answers a new term of `coverage`, but never a job that began before. So it was in that job's phone-days and in none of its counts.

**Cause.** An answer to `coverage` was taken for the ability to answer every job.

**Fix.** Each such phone is missing from `coverage` on exactly one of the job's days 28, 56 and so on. A later release adds up what those days lacked. Unless that is shown to be under 1%, it has the caveat `wiped_meters`, and its counts and rates are lower bounds.
A new counter would be exact, but `coverage` has all sixteen.

**Test.** `lacks::a_long_job_lacks_for_good_…`. **Cost:** a job of over 28 days stays marked if old SDKs were common on its 28th day. One that renews itself does not.

**The loss itself.** We said that privacy needs it. It does not: a new installation knows as little of what was spent, and answers every job whose noise covers the worst case. So 28 days after a wipe a phone now answers older jobs on those terms. Jobs with less noise stay [K4](../numbers-that-no-release-holds.md).
The test is `metering::twenty_eight_days_after_an_opt_out_…`. The caveat stays, since no release shows which SDK those phones have. Under 1% of them count as [silent phones](../phones-that-do-not-answer.md).
