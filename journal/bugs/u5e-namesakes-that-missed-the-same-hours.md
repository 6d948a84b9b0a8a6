# U5e: two namesakes that missed the same hours got into one export

**How it showed.** Two jobs of one name each had a release of the same two hours. Both had missed the first hour and answered the second. The verified export had both jobs' rows, so a sum over it took in the namesake's numbers.
The documents say that such an export is refused.

**Cause.** The check compared the number of hours that two releases share with the sum of the hours that each had missed. It never asked which hours those were.

**Fix.** Each hour that they share must have been missed by one of them, according to the verified log. The fix for [U5f](u5f-a-retired-namesake-shared-an-hour.md) has replaced that rule.

**Test.** `answers::two_namesakes_that_missed_the_same_hour_do_not_share_another_in_an_export`, in `attacks`. It failed as above without the fix.

**Cost.** None.

## The attempt to break it

A job can miss an hour in which some phones did answer it. A namesake that was retired in mid-hour was exported beside the other job. That is [U5f](u5f-a-retired-namesake-shared-an-hour.md), which was run and is fixed. This page's test passes with that fix.
