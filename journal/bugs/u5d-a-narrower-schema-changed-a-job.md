# U5d: a front could change an engineer's job by serving a narrower schema

**How it showed.** An engineer's file counted warnings `GROUP BY action`, and his `public/schema.toml` listed four actions. A lying front served a schema without `reported`, and answered with a job that had no such cohort.
`tally job create` and `tally console` both accepted it. No release of that job would have been marked `outgrown`, since that caveat covers only sums, averages and percentiles.

**Cause.** [U5c's fix](u5c-a-front-logged-another-job.md) compiled the SQL under whatever schema the front served.

**Fix.** Both refuse to send a job if the front's schema lacks anything that the engineer's own copy has. A schema only grows, so an honest front that is up to date lacks nothing that has been applied.

**Test.** `answers::a_front_cannot_change_an_engineers_job_by_serving_a_narrower_schema`, in `attacks`. Without the fix, both accepted the narrower job. It also shows that an engineer with an old copy is still served.

**Cost.** Whoever has added to `public/schema.toml`, and has not applied it, can create no job until it is applied or put back. The error says so, and nothing is logged.

**What it does not cover.** What the engineer's copy lacks is the front's word, as it is [for readers](h12d-a-front-hid-outgrown.md). So are the schema's guesses, which set the noise of a job that asks for `'typical'`. Whatever they are, a job with less noise than the worst case needs has the caveat `may_hold_back`.

## The attempt to break it

Its test was run again, as was the test in `lasting` that applies a wider schema and at once creates a job on it. Both passed.

The rest was by reading, and found no honest flow that is blocked. `tally init` gives the fronts the text that it writes to `public/schema.toml`, and the demo uses it too. The documents edit a copy, and `tally schema apply` writes that file only once the ledger has the schema.
A front catches up with the ledger before it serves the schema. If every copy of the directory is lost, the fronts go back to the first schema, and jobs are refused until the operator applies the newer one again, as the error says.
An engineer whose copy was missing or could not be parsed got no such check, and was not told. That is [U5h](u5h-an-unusable-schema-was-passed-over.md), which was run and is fixed.
