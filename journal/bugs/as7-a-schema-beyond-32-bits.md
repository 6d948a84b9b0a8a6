# AS7, CA5: one column beyond 2^32 made jobs read "0% answered"

**Found by.** An independent test of `7b0cf15e`, with the Python SDK on a cluster.

**How it showed.** With a column of up to 10 GB, which no job read, 9,001 phones answered and the release said 0.0%, with no rates.

**Cause.** The phone kept its schema's size in 32 bits, and reported the saturated number. For the same reason it saw no update from one such schema to the next, and counted an old app's rows for jobs that it could not answer, as a second test then showed (CA5).

**Fix.** The phone keeps 64 bits. Both are the same varint, so stored states read as they are, and an outline that was saturated takes its whole size without passing for an update.
Phones in the field go on reporting 2^32 − 1. No schema lies between that and a deployment's first large one, so a new job that this schema can answer names 2^32 − 1 as its `least_schema`, and its measuring jobs count both kinds of phone.

**Wrong guess.** We first meant to saturate the size everywhere. A schema never shrinks, so no later growth of that deployment could have been measured.

**Cost.** Up to two more bytes in each stored row, for such a schema.

**Tests.** In `phone`, `coverage::a_schema_of_over_32_bits_…`, `events::an_old_apps_rows_count_for_no_job_…` and `formats::a_schema_whose_size_format_5_cut_…`; in `query`, `an_earlier_sdk_is_counted_…`; in `results`, `earlier_sdks_count_among_those_that_answered_…`.

**What is left.** For a logged job, or one that needs a second large schema, nothing tells an earlier SDK from an older app. Its share then reads low until apps update, and its rates' lower ends allow for those phones.
