# N8: the console showed an old job's numbers under a new job's question

Found by the independent review of `998b8ca`.

**How it showed.** A job that counted all warnings was followed by one with a `WHERE`. One unbroken line, under the new question, fell from 36,123 to 7,091.

**Cause.** The console compared only the names of two jobs' columns. An export did not say which job a row was from.

**Fix.** Releases share a chart only if their jobs have the same question, dimensions and bounds. Any other is shown as another job's, with a link to that job's own results. Exports have a column `job_id`.

**Tests.** "an earlier job's numbers are not shown under a later job's question", in `tools/browser/large.test.js`, and `a_successor_hides_nothing_and_one_export_covers_both`.

**Cost.** Exports have one more column.

## The attempt to break it

By reading only. Jobs that differ in their filter, dimensions, caps, cohorts for each phone or measures never share a chart.
