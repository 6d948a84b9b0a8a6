# H1q: an outage that came every day became the fleet's rhythm

This bug is fixed for a fleet that has had a steady week, and is open for one that has not.

**How it showed.** With [H1o](bug-h1o-a-daily-pile-became-usual.md) fixed, an outage moved uploads from one hour into the next on twelve days running. From the sixth of them, neither hour had a mark.

**Cause.** An hour's share is its median over the last seven full days, and a day with such an outage is full, since it lacks no phone.

**An attempt that failed.** The first shares that were known were kept, and only days that were spread like them could change them. That marked all twelve days. But a deployment's first days are seldom ordinary.
After a launch with growth of 30% a day, 15 hours of every day stayed marked to the end of the model's 40 days, and `time_that_stands_still_over_midnight_does_not_enlarge_the_fleet` failed.

**Fix.** The shares are kept in that way only from a steady week on: seven full days on which every hour was within 5% of its median, beyond chance. An hour must be like both these shares and those of the last seven full days, so the rule only adds marks.

**Tests.** `an_outage_that_comes_every_day_stays_marked_once_the_fleet_has_had_a_steady_week` failed without the fix. It also demands that the marks end after the outages, and that another hour has none.
`the_hours_shares_during_a_launch_do_not_mark_the_days_after_it` guards against the first attempt's fault.

**Cost.** A sudden, lasting change of the fleet's rhythm has the same log as such an outage. In the model, a rhythm that moved by an hour left three hourly releases of each day marked for good, and no daily one after the first two. A job's `fleet_since` starts afresh.
The model's other fleets, which were steady, growing or small, or had one outage, got no more marks.

## What is left

If the outage begins before any steady week, its hours lose their marks once most of the full days have had it. A fleet that always grows fast, or whose weekends differ by over 5%, may never have such a week. An outage that worsens slowly enough is also taken for a change of rhythm.
`known_issue_h1q_an_outage_that_comes_every_day_from_a_deployments_first_week_stays_marked` is expected to fail. To trust fewer days is the attempt above.

For an outage that has come every day since the first, no fix is possible, short of marking every hour of every fleet. Any log whose days are all alike can come from a fleet with that rhythm and no outage, or from one with another rhythm and a daily outage. A mark follows from the log alone.
