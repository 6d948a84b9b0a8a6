# AN17, AN18, CN14: Prometheus had other rows than the result, and lacked `beyond_bounds`

**Found** by an independent test of `0a02a54c`. With over 2,000 cohorts, a job's "top three" on `/api/metrics` were three others. And a rate of 3.9% for a true 0.5% had no mark there.

**Causes.** The release was cut to its 2,000 largest rows before `HAVING` and `LIMIT`. Only the caveats of the whole release were written.

**Fix.** A job with such clauses is labelled whole, and cut afterwards. If that would take over 512 MiB, the page has none of its rows, and counts them as omitted. A row that is beyond bounds has that caveat, with its labels.

**Tests.** The two in `engineers/metrics.rs`. **Cost:** memory, once for each such release. A dimension named `caveat` has the label `caveat_`.
