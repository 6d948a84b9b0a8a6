# CA2, CA12: phones could not tell what some schemas added

**Found by.** An independent test of `7b0cf15e`, with the Python SDK on a cluster.

**How it showed.** A name was added at the start of a list. Updated apps then dropped their earlier rows from a running job, which read 3,820 for 12,003 (CA2). A schema that gained only `action` had "100.0% answered" when half skipped the job (CA12).

**Cause.** A phone knows an earlier schema's lists only by their lengths, and schemas by their sizes, which leave `action` out. `tally schema apply` accepted any order, and any addition.

**Fix.** It refuses both, and says what to do. A hash of each list in the phone would have mended only new SDKs, and a new size would not be the one that phones in the field report.

**Cost.** An operator cannot sort a list again.

**Test.** In `phone`, `coverage::no_schema_may_follow_another_…`, and a row in the test of `commands` that applies schemas, in `lasting`.

**What is left.** A deployment that has applied such a schema already loses those rows once for each app that updates across it.
