# FL15: a test raced the measuring of a slow line

Found by a run of CI at `ac5d18dd`, which it failed.

**How it showed.** `sicknesses::dl5_…` gave a keeper a round trip of 4 s, and waited two minutes for `tally status` to say that calls to it fail. The status had no problem to report. Eight further runs passed.

**Cause**, from reading the code. A node whose call times out measures the line, for up to 20 s, and then allows three round trips. Its calls succeed from then on. The status names a keeper only once calls have failed for 10 s,
which is about as long as that measuring takes on a new connection. So the test passed only if the measuring was the slower. A keeper whose calls succeed is no fault.

**Fix.** The test's line now has a round trip of 22 s, to which no node can adapt. Its assertions are the same.

**Cost.** None.
