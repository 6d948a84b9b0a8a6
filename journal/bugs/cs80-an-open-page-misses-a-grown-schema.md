# CS80: an open page of results missed that the schema had grown

An independent test of [the fix of CS40](cs40-open-pages-went-stale.md) found it.

**It showed** when `sender` gained a value while its job's results were open. After 20 s that page had no "outgrown", and a fresh one had.

**Cause.** The page did not watch the schema, and kept each report as it first read it.

**Fix.** It asks for the schema with the list of jobs, and drops the reports that it kept when that changes.

A first version asked for the schema before the job. CI refused it, since `lying-front.test.js` demands that a job with a bad name leads to no further request.
The test's first form looked for "outgrown", where a grouped column gets "Unlisted values", and so failed with the fix too.

**Test.** The step "new schema" of `lives.test.js`. **Cost:** one more request every three seconds from an open page of results, as large as the schema.
