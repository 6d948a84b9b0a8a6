# DL14: a missing timetable cost a pending upload its events

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** The upload was never sent, and ended as `earlier-lost`.

**Cause.** A new timetable had its first check-in tomorrow.

**Fix.** A pending upload is always owed, and only a phone that has no past waits for its second day. The file also has a checksum.

**Test.** `dl14_` in `sdk`.

**Cost, and what is left.** A lost timetable forgets the bar between a fetch and a check-in, once.
