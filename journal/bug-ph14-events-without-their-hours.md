# PH13, PH14, PH15: uploads had events without their hours

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** New phones reported their first day only if it had an event, which made a rate of 51 read 522. After 14 days without a token, a phone sent 14 warnings and 8 days. With the ledger down for 12 hours, a day's uploads covered half of their time.

**Cause.** Only a check-in or an event marked a day. Hours beyond 192 were dropped. And they ended at witnessed time, while events end at the phone's own.

**Fix.** [Opening Tally marks a day](bug-ph1-uneven-runs-skip-days.md). Hours end by the phone's clock, and those that do not fit go in later uploads. To hold the events back with them would match each upload, but a phone that uploads every ten days would fall behind for good. A higher cap would change logged jobs.

**Test.** `jn19_` in `sdk`, and `ph14_` and `ph15_` in `phone`.

**Cost, and what is left.** After a wait of over eight days, sums of days are right. The first day's rate is still high, and the next ones' are low.
