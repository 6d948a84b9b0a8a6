# H1r: the median hour was taken for a 24th of the fleet

**How it showed.** In a model, a fleet had 8 quiet hours and 16 busy ones, each with 1.2 times a 24th of its uploads. For a job that reads `hours_ago`, the busy hours had no mark, so their estimates for each hour would be 20% too high.
With 20 quiet hours and a busy evening, the quiet ones had none, and would be 50% too low. A daily outage that held back a fifth of the phones for 15 hours lost its marks too.
[H1](h1-an-outage-looked-like-a-wave.md) said that a fleet whose uploads are not even around the clock gets no estimates. That was false. Found in a review of what is left of H1q.

**Cause.** The estimate takes an hour's phones for a 24th of the fleet. The mark compared the hour only with the median hour, and with that hour's own usual share. Neither need be a 24th.

**Fix.** For a job that reads `hours_ago`, an hour is also uneven if it is over 5% from a 24th of the whole fleet, beyond chance. That holds for the hours of the day before in which its events happened, too.
No day has shown the fleet's size on a deployment's first day. Those estimates come with the caveat `time_of_day`, which [H1q's page](h1q-a-daily-outage-became-the-fleets-rhythm.md) describes.

**Test.** `an_hour_that_is_not_a_24th_of_the_fleet_gives_no_estimate_although_most_hours_are_like_it` fails without the fix, with 283 to 320 such hours in three of its four fleets. H1q's second fix marks the other too.

**Cost.** A fleet with a daily rhythm gets estimates only in the hours that have a 24th of it. If a deployment's first day had only part of the fleet, its second day gets none. Jobs that do not read `hours_ago` are judged as before.

## The attempt to break it

An independent tester ran a week of a fleet with 20 quiet hours and 4 busy ones, on real processes. From the fifth day, the earlier programs left 19 quiet hours a day unmarked for a job that reads `hours_ago`.
The fixed ones marked every hour after the first day, whose unmarked hours had `time_of_day`.
