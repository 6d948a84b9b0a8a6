# E1: in a long job, nearly all phones held back on the same day

Found by the independent review of `998b8ca`.

**How it showed.** A count of phones with `days = 30, releases = '1d, 1w'` read 10,082 for a true 1,010,000 on day 29, although its noise was
for the worst case.

**Cause.** A meter holds a job of D days to 28/D of its budget in any 28. The i-th section in a release costs 2i − 1 times the first, so 28 days
can hold the dear end of one release without its cheap start. The calibration covered only the job's total.

**Fix.** The last j sections of a release of m days exceed their share by j(m − j) prices, which is at most m/4 average days. So noise for the
worst case has its variances multiplied by 1 + m/112 (`Job::pace_margin`), if the job is paced and m is over 1. A job on `check_ins` that gives
its own noise must leave the same margin.

**Test.** `noise_for_the_worst_case_keeps_a_long_job_within_its_pace`, in the phone's `metering`, over 60 schedules.

**Cost.** Such jobs get 3% more noise with weekly releases, and 12% more with releases of four weeks. Phones are unchanged.

## The attempt to break it

The trial that first showed the bug was run again. Day 29 reads 1,009,998 ± 102 for a true 1,010,000, and nothing is held back.
