# O14: an ordinary upgrade paged for two days

Found by the independent review of `998b8ca`.

**How it showed.** After `tally upgrade` with tokens, `tally_offer_whole` was 0 until the day after tomorrow.

**Cause.** A group that was ready, and waited for a day that was not settled yet, counted as missing.

**Fix.** The metric leaves out a group that has given a key which phones would accept and is not in the settled lineup. The status still mentions it.

**Tests.** `a_build_that_is_retired_after_an_ordinary_upgrade_is_offered_no_more` in `commands`.

**Cost.** None.

## The attempt to break it

Its test failed once the fix of O4 had joined it, which is [O14b](o14b-waiting-groups-were-taken-for-drained.md).
