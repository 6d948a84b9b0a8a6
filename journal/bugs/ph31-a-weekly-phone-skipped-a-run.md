# PH31, PH32: runs that were given to a fetch

**Found by.** An independent test of the fixes for `0a02a54c`, before they were released.

**How it showed.** Weekly phones lost a week by `event_date` after an update of the SDK (3 of 3), or if the app called `fetchTokens` first (2 of 3). Eight once-a-day phones made 6, 7, 5 and 7 check-ins on four days in a row.

**Cause.** A rebuilt timetable knew no earlier run, and the app's fetch never asked how long the check-in had waited. Daily phones gave a run to the fetch, to keep it from their uploads.

**Fix.** A rebuilt timetable dates the last run by the checkpoint. After a long gap, `fetchTokens` says `busy` while there is a token, and the run is shared. Daily phones share a run again.

**Test.** `ph31_` and `ph32_` in `sdk`.

**Cost, and what is left.** S10 is as it was: see [the timetable's redesign](../a-timetable-that-guesses-nothing.md).
