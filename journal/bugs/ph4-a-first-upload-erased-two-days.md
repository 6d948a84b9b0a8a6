# PH4: a first upload erased two days, and said `saved`

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** If the worker first ran before consent, 6 and 3 phones of 10 declined every running job and erased their rows. Without tokens all did.

**Cause.** An installation is dated by its first view, and skips running jobs on that day. The upload used up the rows all the same. The view was late because a fetch before consent was booked as done.

**Fix.** Such an upload takes no rows and no time. The first run after consent reads the ledger, with or without an issuer. To seal nothing on that day was simpler, but the manual's first check-in must say `saved`.

**Test.** `ph4_` in `phone` and in `sdk`.

**Cost, and what is left.** If a job begins between the first view and a check-in on the app's very first day, it gets that day's rows, and older jobs miss them.
