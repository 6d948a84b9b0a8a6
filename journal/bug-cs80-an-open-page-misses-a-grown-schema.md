# CS80: an open page of results misses that the schema has grown

**Open.** An independent test of [the fix of CS40](bug-cs40-open-pages-went-stale.md) found it. There was no time for a fix or a test.

**It showed** when `sender` gained a value while its job's results were open. After 20 s that page had no "outgrown", and a fresh one had.

**Cause.** The page does not watch the schema, and keeps each report as it first read it.

**To try.** Ask for the schema with the list of jobs, and drop the kept reports when it changes.
