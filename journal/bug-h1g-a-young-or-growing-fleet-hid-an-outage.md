# H1g: an outage of a young or growing fleet stopped being marked

**How it showed.** Half of the fleet was shut out from a deployment's second day, and the marks ended a day later. A fleet that had grown by 10% a day lost a fifth of its phones, and only two days were marked.

**Cause.** The whole fleet was the median of the last seven full days, and there had to be three. A median lags behind growth, and a deployment's first three days were full whatever they held.
The median was there because witnessed time that stands still can pile two days' uploads into one.

**Fix.** A phone uploads once a day, so a single day shows that the fleet is at least so large. The whole fleet is now the largest of the last seven full days and the day before, from the first day on.
Time that stands still over midnight piles uploads into one hour, the day's last with more than a trickle, so that hour counts no more than the two before it.
The medians now give only each hour's share. Until there are three full days, each hour has a 24th, and every hour after a short day is marked.

**Tests.** In `admission`, `an_outage_that_begins_in_a_deployments_first_days_stays_marked` and `an_outage_that_begins_while_the_fleet_grows_fast_stays_marked` have the cases of the two tests that were expected to fail.
They add launches at noon and in the evening, losses of 6%, and slower and faster growth, and demand a mark on every hour. Both failed without the fix.
`time_that_stands_still_over_midnight_does_not_enlarge_the_fleet` checks that marks end. `an_outage_from_a_deployments_second_day_is_marked_whatever_is_logged_later` replays a real log.

**Cost.** One day with over 5% more phones than the days after it, such as a day of load tests, now marks every later release, until a job gives `fleet_since`. It used to take four such days.
A fleet may shrink by about 0.7% a day without a mark, where it was about 1%. A fleet that is busier by day has its nights marked until it has three full days.

**What no log can show.** Uploads are anonymous. A fleet of 80 phones logs the same entries as one of 100 of which 20 never got through, or in which new phones took the place of those that were shut out.
No mark can tell those apart, so the command line's table and the console now say of every release that it leaves out phones that cannot reach the service. For the same reason, a loss is measured against
the largest whole day, and not against phones that arrived on the day when it began. A pile in a day's last hour is no evidence either, even if it was a launch.
