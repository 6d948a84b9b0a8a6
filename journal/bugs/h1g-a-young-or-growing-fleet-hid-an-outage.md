# H1g: an outage of a young or growing fleet stopped being marked

**How it showed.** Half of the fleet was shut out from a deployment's second day, and the marks ended a day later. A fleet that had grown by 10% a day lost a fifth of its phones, and only two days were marked.

**Cause.** The whole fleet was the median of the last seven full days, and there had to be three. A median lags behind growth, and a deployment's first three days were full whatever they held.
The median was there because witnessed time that stands still was thought to pile two days' uploads into one.

**Fix.** A phone uploads once a day, so a single day shows that the fleet is at least so large. The whole fleet is now the largest of the last seven full days and the day before, from the first day on.
Time that stands still over midnight was thought to pile later days into one hour, which was therefore discounted. [H1i](h1i-a-pile-was-no-evidence.md) removed that.
The medians now give only each hour's share. Until there are three full days, each hour has a 24th, and every hour after a short day is marked.

**Tests.** In `admission`, `an_outage_that_begins_in_a_deployments_first_days_stays_marked` and `an_outage_that_begins_while_the_fleet_grows_fast_stays_marked` have the cases of the two tests that were expected to fail.
They add launches at noon and in the evening, losses of 6%, and slower and faster growth, and demand a mark on every hour. Both failed without the fix.
`time_that_stands_still_over_midnight_does_not_enlarge_the_fleet` checks that marks end. `an_outage_from_a_deployments_second_day_is_marked_whatever_is_logged_later` replays a real log.

**Cost.** One day with over 5% more phones than the days after it, such as a day of load tests, now marks every later release, until a job gives `fleet_since`. It used to take four such days.
A fleet may shrink by about 0.7% a day without a mark, where it was about 1%. A fleet that is busier by day has its nights marked until it has three full days.

**What no log can show.** Uploads are anonymous. A fleet of 80 phones logs the same entries as one of 100 of which 20 never got through, or in which new phones took the place of those that were shut out.
No mark can tell those apart, so the command line's table and the console now say of every release that it leaves out phones that cannot reach the service. For the same reason, a loss is measured against
the largest whole day, and not against phones that arrived on the day when it began.

## The attempt to break it

An independent review ran further fleets through the marks' own code, for 60 days each. These were models of each hour's uploads, and not real phones.

- **A pile is evidence.** The claim that a stall puts several days' uploads into one was mistaken, and it left an outage unmarked. That is [H1i](h1i-a-pile-was-no-evidence.md).
- **Chance** caused no lasting marks. With 6 phones in 10 uploading on any day, 20 fleets of 5,000 had no daily release marked, and 20 of 500 had 3% marked. Fleets of 50 were nearly always marked, but they have hours with no upload.
- **A weekly peak** of 6% on one day marked every release from then on. Weekends that were 4% or 8% lower marked four days of each week.
- **The day after an outage** can mark every later release. A phone that runs late past midnight skips a day, and after an outage none is late, so more upload than usual. If 8% run so late, an outage of a whole day is enough.
  If 20% do, half a day's uploads are enough, and if half do, a quarter. With up to 5%, the marks ended within three days.

The last two are a cost of the fix, and `docs/jobs.md` now names them. By its totals, such a day is like one on which new phones came and were then shut out, so to discount it would leave that outage unmarked.
While the marks last there are no estimates for each hour, and a further outage does not stand out. `fleet_since` ends them.

**The argument about what no log can show holds**, by reading. A close gives only a number of uploads for each slot, so two fleets with the same numbers have the same marks. The issuer counts accounts, but a phone that cannot reach the service may not reach the issuer either, and one that has left looks the same there.
`docs/api.md` and the API's description did not say which phones the numbers of an export or of JSON are about. They now do.

The two tests that were expected to fail are stricter as ordinary ones. The first keeps its case (a launch at midnight, and half from hour 24) and its demand. The second keeps its case, and demands every later day where it demanded day 20.
