# PH13, PH14, PH15: uploads had events without their hours

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** New phones reported their first day only if it had an event, which made a rate of 51 read 522. After 14 days without a token, a phone sent 14 warnings and 8 days. With the ledger down for 12 hours, a day's uploads covered half of their time.

**Cause.** Only a check-in or an event marked a day. Hours beyond 192 were dropped. And they ended at witnessed time, while events end at the phone's own.

**Fix.** [Opening Tally marks a day](ph1-uneven-runs-skip-days.md). Hours end by the phone's clock, and those that do not fit go in later uploads. To hold the events back with them would match each upload, but a phone that uploads every ten days would fall behind for good. A higher cap would change logged jobs.

**Test.** `jn19_` in `sdk`, and `ph14_` and `ph15_` in `phone`.

**Cost, and what is left.** After a wait of over eight days, sums of days are right. The first day's rate is still high, and the next ones' are low.

## The rest
The events now wait with their hours. An upload that owes more than 192 leaves the events of as many hours as it leaves, and takes them from the oldest. Jobs on `hours_ago` cannot tell those apart, and would have found nothing had we left the newest.
A phone does not fall behind for good, since a backlog that has not shrunk by the next upload is sent whole.

We tried to work the backlog out from the hours that are owed. That is wrong by a day from the second upload on, so the state keeps it, in format 4.

**Test.** `ph14_each_upload_` in `phone`. Without the fix, its first upload had 20 warnings for 8 days.

**Cost, and what is left.** After a wait of 20 days, the oldest events come two days later. A phone that runs daily and never uploads within eight days still has more events than hours (PH14b), since logged jobs take only 192.

No phone can mend that. With one upload in nine days, and at most eight days' hours in each, either some events are never sent or some upload has more events than hours. Only a job with a higher cap could, at the price of more noise on every phone-day.
