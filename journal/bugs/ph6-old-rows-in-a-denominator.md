# PH6: after an update, older rows went only into a rate's denominator

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Three rows from before an update that added a column, and one after, gave a share of 25% for a true 100%.

**Cause.** The phone checked a job against its present schema only.

**Fix.** Each row notes the size of its schema, and the state keeps an outline of the last four. A job gets no row from an app that would have skipped it. To leave out rows that lack a required column needed no state, but missed optional columns and new values.

**Test.** `ph6_` in `phone`.

**Cost, and what is left.** Rows that format 2 stored were taken to be of the schema with which they were first opened, which was [PH6b](ph6b-rows-of-an-earlier-sdk.md).
