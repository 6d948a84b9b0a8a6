# JO2: rows could not be saved while a server was slow

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** With the relay paused, `flush` threw after 20 s, and five rows died with the app.

**Cause.** Nothing was written during a task, since a write would show that there was a row.

**Fix.** After each 12 s of waiting, a task makes the write with which it began, whether or not a row waits.

**Test.** `jo2_` in `sdk`.

**Cost, and what is left.** About 2 MB of writes for each 12 s of a long download.
