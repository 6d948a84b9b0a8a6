# AP52b: a run with no network used up the day's retries

**Found by.** A reading of [AP52's fix](ap52-a-failed-run-cost-the-token.md).

**How it showed.** A phone ran at 08:00 with no network, and at 20:00 lost one request. It gave up at once, where a day's first check-in goes on for its spare seconds. If it was not run again, it skipped that day.

**Cause.** The first check-in was known by the count of tries, which a run with no network keeps so that retries slow down.

**Fix.** A check-in is also the first if all the day's earlier runs have been forgotten.

**Test.** `ap52b_` in `sdk`, which said `unreachable` without the fix.

**Cost.** Each run with no network spends its spare seconds on retries, until one has had a network. None of those reaches a server.
