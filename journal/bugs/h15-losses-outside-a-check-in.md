# H15, AP10: uploads that were given up outside a check-in went unreported

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Turning domains off, or moving to another deployment, erased up to three days with `daysLost` 0.

**Cause.** The loss was noted only in memory, or not at all. And any pending upload was dropped, though no job read domains.

**Fix.** The state counts losses until a check-in has reported them. An upload is dropped only if it answers a job that reads domains, which is public.

**Test.** `h15_` and `ap10_` in `sdk`.

**Cost, and what is left.** An upload that answers such a job, and may have left, still takes its events with it.
