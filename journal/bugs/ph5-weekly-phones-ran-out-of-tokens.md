# PH5: weekly phones ran out of tokens

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Six weekly phones of six said `no-token`, and a week reached no job by `event_date`.

**Cause.** A lone run fetched only within three days of the token's end.

**Fix.** Tokens count as low with at least a week left: see [the timetable's redesign](../a-timetable-that-guesses-nothing.md).

**Test.** `ph5_` in `sdk`, for gaps of two to seven days.

**Cost, and what is left.** Such phones share a run for each token (S10).
