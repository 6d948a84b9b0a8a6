# H12b: a running job cut the values of a widened range, with no mark

**How it showed.** After the schema widened `score` from 9 to 15, a running `AVG(score)` read 9.000 for a true 15. Only the console gave the old bounds, and nothing said that the schema had passed them.

**Cause.** A job's bounds on values come from the schema of the day on which it is made, and the job did not record that.

**Fix.** The job cannot follow the schema: its caps are in its ledger entry, and its noise was set for them. So its numbers are marked. The job's notes record the range of each column that it sums, averages or takes a percentile of.
If the deployment's schema has a wider one, each release has the caveat `outgrown`. A release's `caveats` are in the API, in a column of every export, on the page for Prometheus, under the command line's table and in the console.
The command line's table and `tally audit release` also say, from the job alone, which range the bounds were set for.

**Tests.** `a_job_that_would_cut_the_values_of_a_widened_range_is_marked` replaces the test that expected 15, which no job with those caps can give. It fails if the ranges are not recorded. `an_engineer_reads_rates_subtotals_percentiles_and_domains` now applies a wider
schema to a real cluster, and looks for the mark in six forms of a release. "each of a release's caveats is shown" is in `tools/browser/large.test.js`.

**Cost.** Exports have one more column, `caveats`. The mark is on the whole release, also on one from before the schema grew, and also if the job's own bounds were wide enough. The schema comes from a front, so the mark is the operator's word,
as is the app that ships the schema.

## The attempt to break it

An independent review had a front serve an old schema, which hid the mark: see [H12d](h12d-a-front-hid-outgrown.md). By reading, the test that replaced the one expecting 15 is as strict as a mark allows: it covers both ends of a range and five aggregates, and the real cluster's test covers six forms of a release.
