# N10: the demo's estimates for each hour missed their intervals

Found by the independent review of `998b8ca`.

**How it showed.** One daily release of the demo, grouped by `hours_ago`, gave the whole fleet 1,372 ± 138 warnings an hour at age 1, and 3,076 ± 289 at age 24.

**Cause.** The estimate assumes the SDK's schedule. The demo's phones recorded the 24 hours before each check-in, and more of them checked in by day than by night.

**Fix.** Each hour has a 24th of the demo's phones, and each phone's links have the ages that the SDK's schedule gives. The story's days, which pass six hours at a step, are marked as uneven (H1) and give no estimates.

**Test.** `a_day_of_the_demos_uploads_estimates_the_same_fleet_at_every_age`.

**Cost.** A phone of the demo sees four links a day in place of six, and more of them are scams.

## The attempt to break it

Only its test's name and description were read. The demo was run for the console's tests, but its estimates were not examined again.

Later, each half of the fix was taken out in turn, and the test failed both times. With links spread over the 24 hours before an upload, age 9 read 42,990 for a true 40,000.
With more phones by day than by night, age 33 read 36,506.
