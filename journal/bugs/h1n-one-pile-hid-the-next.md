# H1n: in a deployment's first days, one pile hid the next

**How it showed.** The fleet of [H1m](h1m-a-pile-in-a-young-deployment.md) had the same outage on its second and third days. The second pile was 25% too high, and had no mark.

**Cause.** H1m's rule compared an hour with the most that it had on the last four days, which was the first pile.

**Fix.** It is now compared with the fewest, leaving out days on which that hour had no uploads.

**Test.** `a_pile_is_marked_although_that_hour_had_one_before_the_hours_shares_were_known` failed without the fix, on its first case.
A further case, with a pile on each of the third to the fifth days, was tried, and its last pile has no mark even with the fix. By reading, another rule decides that: an hour that is like the median of the three days before counts as usual, as `docs/jobs.md` says. That case is [H1o](h1o-a-daily-pile-became-usual.md).

**Cost.** Until the shares are known, an ordinary hour can be marked if that hour had a partial outage on any earlier day, or if the fleet has grown by 5% since. Small fleets get more marks by chance than H1m's page says. That was not measured.

## The attempt to break it

An independent review ran a model with a flat fleet and one with a daily rhythm. An outage moved 100,000 to 800,000 uploads between each pair of neighbouring hours, in each direction, on one to twelve days running.
From the second day on, piles on two days running were always marked. A third was not, which is H1o. A busy hour that *lost* uploads could have no mark at all, which is [H1p](h1p-a-busy-hour-lost-uploads-unmarked.md).
The fix does not help if the pile came on every day since the very first, since there is then no ordinary day to go by.
