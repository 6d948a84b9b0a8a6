# H1s: a fleet's first steady days marked it for good

**How it showed.** In a model, a pilot of 20 uploads an hour ran for ten days, and a million an hour followed. Hours of that healthy fleet were still marked as uneven after the pilot had left every other comparison, and nothing could end that but `fleet_since`.
So were those of an even fleet that had had the same outage on each of its first ten days, and none since. Marked hours have no estimates. No number was wrong.
Found by reading the code, in a review of the fix of [H1q](h1q-a-daily-outage-became-the-fleets-rhythm.md).

**Cause.** Only a day that is spread like the steady days can replace one of them. They were scaled up to that day's size first, so the pilot's chance differences were taken for an exact rhythm, which no later day had. And a day without the outage was unlike the days with it.

**Fix.** Two spreads are compared at the size of the smaller. A day that is even around the clock always counts as steady, since that is what the SDK's schedule gives.

**Tests.** `chance_in_a_small_pilot_does_not_mark_the_fleet_that_follows_it` and `the_marks_end_with_an_outage_that_came_on_each_of_an_even_fleets_first_days` failed without the fix.

**Cost.** A small pilot says little about the rhythm, so a daily outage that begins with the large fleet is like one that begins with the deployment.

## The attempt to break it

An independent tester read the fix and found no fault in it. It was not played on real processes.
