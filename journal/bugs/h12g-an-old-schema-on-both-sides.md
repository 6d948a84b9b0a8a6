# H12g: a reader with an old schema took the front's word that a job cut nothing

**How it showed.** A reader's `public/schema.toml` and the front's schema both had `score` up to 9. If the app's runs to 15, an average of `score` cuts the higher values, and the verified export and JSON said nothing of that.
The console's sums of cohorts likewise said nothing of values that the job does not list. They also lacked, with any schema, the old apps that skip a job which groups by a new column.

**Cause.** `outgrown` needs the current schema, which is not in the log. [H12d](h12d-a-front-hid-outgrown.md) helped only a reader whose own copy was up to date.

**Fix.** No reader can know that it has the latest schema, so the mark no longer depends on one. Every job that could be outgrown has the caveat `may_be_outgrown`, which follows from the logged job alone.
`outgrown:COLUMN` is added when a wider schema is known. The console says under every job with dimensions what a sum of its cohorts leaves out.

**Tests.** The last part of `a_front_cannot_hide_that_the_readers_own_schema_has_outgrown_a_job`, and "a sum of cohorts says what it may lack, whatever schema the front serves" in `tools/browser/large.test.js`. Both failed without the fix.
`an_engineer_reads_rates_subtotals_percentiles_and_domains` now expects exactly `older_apps may_be_outgrown` in the export of its job `scores`, where it expected exactly the first.

**Cost.** The API has one more kind of caveat. Every sum, average and percentile of a declared column has it, even if the schema has never grown.

## The attempt to break it

An independent review ran `a_front_cannot_hide_that_the_readers_own_schema_has_outgrown_a_job` again, and by reading found no way for a front to hide `may_be_outgrown`.
Old apps are missing from single cohorts too, and not only from their sum, which is [H12h](h12h-a-cohort-lacked-old-apps.md).

The changed test of rates is as strict as before. It still matches the whole cell of caveats between its commas, and `scores` takes an average of a declared column, so the second caveat is due. Its demand on the job `rates` is unchanged.
