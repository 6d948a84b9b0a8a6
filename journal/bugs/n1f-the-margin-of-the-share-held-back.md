# N1f: the margin of the measured share held back was not true

**How it showed.** Of a million warned phones, 4% held back, and another 4% were in no released cohort of the job that counts the warned phones. The estimate was 0.0% ± 0.4.

**Cause.** The estimate took that other job to count every warned phone. It misses those in cohorts that are withheld, or that it does not list.

The case that `docs/jobs.md` named, of phones that held back on the first day already, was covered: the margin includes all that is missing on that day.

Two more faults were found by reading. The console showed the share with no margin. And answers that are missing for a new installation, or in a cohort that has since been withheld, were called held back.

**Fix.** The log has the period's number of uploads. Those that the other job did not release may all have been warned, and the margin now allows for that. They can only raise the share, so they do not silence the warning.
A first day with more answers than counted phones no longer raises the estimate.

Releases cannot tell why an answer is missing, so the command line and the console say what else the share includes. The console shows the margin.

**Tests.** `the_margin_of_a_measured_share_allows_for_phones_that_the_other_job_did_not_count` failed without the fix. The console's test of the share now expects its margin.

**Cost.** The margin is wider. If 2% of phones are warned, and the other job misses 0.1% of all phones, it grows by about 5 points.

## The attempt to break it

By reading only, and it found nothing. Leave noise aside, and let the later period have `A` answers, `P` counted phones and `U` uncounted uploads. The true share is then between `1 - A / P` and `1 - A / (P + U)`.
The estimate is below the first of those by at most the share that was missing at first, and the margin adds both that and the distance between the two. The other job reads `check_ins` and has no `ROLLUP`, so its cohorts count no upload twice.
