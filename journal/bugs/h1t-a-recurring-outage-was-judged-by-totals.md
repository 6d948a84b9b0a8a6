# H1t: an outage that recurred was judged by totals alone

**How it showed.** In a model of the SDK's schedule, no phone got through before noon on three days running. The next day's daily count of events was 13.5% too low, and had no mark.
In another run, two fifths of the phones were shut out for each day's last hour. From the fifth day on, the release of the first six hours had 20% too many events, and was not marked as uneven.
Found by a model, in a review of the fixes of [H1o](h1o-a-daily-pile-became-usual.md) and [H1p](h1p-a-busy-hour-lost-uploads-unmarked.md).

**Cause.** An outage that recurs is soon like the three days before it. All that then keeps a stretch of hours from being usual is its share of the whole fleet, and that was compared only in total.
But an outage can leave the total as it was, and still move events, as [H1b](h1b-the-day-after-an-outage.md) showed.

**Fix.** That comparison now goes hour by hour too. A stretch is not usual if more than 1% of its uploads lie outside 5% of their hours' shares, beyond chance. Until the shares are known, the same goes for each of the last four days.

**Tests.** `a_count_of_events_is_marked_after_a_long_outage_although_that_came_on_three_days_running` and `a_pile_that_comes_every_day_stays_marked_in_a_release_of_several_hours` failed without the fix.
The model ran 1,728 outages: of 1 to 12 hours, at six times of day, on 1 to 30 days running, of the whole fleet or of two fifths. It took counts of check-ins and of events over 1, 6 and 24 hours.
If the outage began after the third day, every count that was over 6% off is now marked as uneven. If it began earlier, each has that mark or the caveat of [H1q](h1q-a-daily-outage-became-the-fleets-rhythm.md).
That was true of the model alone, whose phones have only two moments each. It missed [H1u](h1u-an-evening-outage-lowered-whole-days.md).

**Cost.** A daily outage of over ten minutes or so keeps daily releases, and all releases of events, marked for as long as it recurs, as it marked them on its first days.
So does a sudden, lasting change in a sharp rhythm, until a job gives `fleet_since`. A smooth rhythm of 20% that moved by an hour left no lasting mark.
In healthy fleets, H1q's second fix, H1s and this added marks to at most 3% of releases with 5 uploads an hour, 0.7% with 30, and 0.2% with 400 or more.

## The attempt to break it

An independent tester paused the only front from 19:00 to midnight on every day, with 960 phones on the SDK's schedule. When that began on the fifth day, all five daily releases that it touched were marked. When it began on the first, it showed H1u.
