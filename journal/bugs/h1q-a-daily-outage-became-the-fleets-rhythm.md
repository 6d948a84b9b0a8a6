# H1q: an outage that came every day became the fleet's rhythm

**This bug is gone** with the marks for uneven hours, which [measured coverage](../measuring-coverage.md) replaced. Their tests went with them. The rest of this page is from before that, when it was fixed only for an outage that began once the fleet had had three days alike.

**How it showed.** With [H1o](h1o-a-daily-pile-became-usual.md) fixed, an outage moved uploads from one hour into the next on twelve days running. From the sixth of them, neither hour had a mark.

**Cause.** An hour's share is its median over the last seven full days, and a day with such an outage is full, since it lacks no phone.

**An attempt that failed.** The first shares that were known were kept, and only days that were spread like them could change them. That marked all twelve days. But a deployment's first days are seldom ordinary.
After a launch with growth of 30% a day, 15 hours of every day stayed marked to the end of the model's 40 days, and `time_that_stands_still_over_midnight_does_not_enlarge_the_fleet` failed.

**The first fix.** The shares are kept in that way only from a steady week on: seven full days on which every hour was within 5% of its median, beyond chance. An hour must be like both these shares and those of the last seven full days, so the rule only adds marks.

**Tests.** `an_outage_that_comes_every_day_stays_marked_once_the_fleet_has_had_a_steady_week` failed without the fix. It also demands that the marks end after the outages, and that another hour has none.
`the_hours_shares_during_a_launch_do_not_mark_the_days_after_it` guards against the first attempt's fault.

**Cost.** A sudden, lasting change of the fleet's rhythm has the same log as such an outage. In the model, a rhythm that moved by an hour left three hourly releases of each day marked for good, and no daily one after the first two. A job's `fleet_since` starts afresh.
The model's other fleets, which were steady, growing or small, or had one outage, got no more marks.

## The attempt to break it

An independent review found two faults in the first fix. A steady week could mark a healthy fleet for good ([H1s](h1s-the-first-steady-days-marked-a-fleet-for-good.md)), and counts of events could still lose their marks ([H1t](h1t-a-recurring-outage-was-judged-by-totals.md)).
It also found a week to be more than is needed. A fleet that grew by 2.5% a day, or whose weekends differed, never had a steady one. The first fix changed no existing test.

## The second fix

Three full days running are now enough, if each two of them are alike in every hour. Their sizes must be alike too, which keeps out a launch.
The known issue's former test, whose outage begins on the fourth day, passes unchanged as `an_outage_that_comes_every_day_from_a_deployments_first_week_stays_marked`.
It failed without the fix, and so did `an_outage_that_comes_every_day_stays_marked_although_the_fleet_grows_or_its_weekends_differ`.

A release that is not of whole days also has the caveat `time_of_day`, unless it is marked as uneven, or its hours and all those of the day before had a 24th of that day's uploads. It is in the API, the command line, exports, Prometheus and the console, and readers work it out from the log.
`an_outage_that_comes_every_day_is_marked_or_has_a_caveat_whenever_it_began` failed without it, and `an_outage_of_the_ledger_is_not_released_as_a_wave` looks for it on real processes. A first version went by the day before alone, and failed `a_day_without_the_outage_does_not_take_the_caveat_from_the_next`.

In the 3,000 random fleets of [H1p's page](h1p-a-busy-hour-lost-uploads-unmarked.md), 136,594 releases were over 8% off through an outage that began after the third day. With the first fix, 31,891 of them were not marked as uneven. Now all are.
Of those from earlier outages about half are, and all the others have the caveat.

**Cost.** Reports and exports have one more kind of caveat. If a fleet with a rhythm has the same outage on the three days that become its steady ones, those hours stay marked after it ends, until a job gives `fleet_since`.
We modelled healthy fleets for 40 days, and left out the first. Even ones with 400 uploads an hour or more had the caveat on at most 0.6% of their hourly and six-hourly releases, with 30 on under 5%, and with 5 on under 20%.
A fleet that is 20% busier by day, with 400 or more, has it on every such release that is not marked as uneven. It is true there too, since those counts follow when phones upload. A daily release never has it.

An independent tester then attacked this fix on real processes, and found whole days that were too low with no caveat, which is [H1u](h1u-an-evening-outage-lowered-whole-days.md).
The tester found no changed test weaker: the former known issue's has the same input and demand, and must now pass.

## What is left

If the outage begins before three days were alike, its hours stop being uneven once most of the full days have had it. So do those of an outage that worsens by under about 1% of an hour's uploads a day. They keep the caveat.
In a fleet that is otherwise even, that points at the outage. In one with a rhythm of its own it does not, so the caveat is no fix.
`known_issue_h1q_an_outage_that_comes_every_day_from_a_deployments_second_day_stays_marked` is expected to fail.

To trust one day is the attempt above. Two were tried as well: a deployment that began on a weekend then took the weekend's rhythm for steady, and had marks on every day for good.

For an outage that has come every day since the first, no fix is possible. Any log whose days are all alike can come from a fleet with that rhythm and no outage, or from one with another rhythm and a daily outage.
A mark follows from the log alone, so both get the same one, and that is the caveat. The same goes for an outage that worsens slowly, and a rhythm that drifts with the seasons.
The tester found this argument sound. It does not cover an outage that begins on the second or third day, as in the test that is expected to fail. That case stayed unfixed because the attempts failed.
