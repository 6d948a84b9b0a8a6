# H1j: one busy day marks the ordinary days after it

**This bug is gone** with the marks for uneven hours, which [measured coverage](../measuring-coverage.md) replaced. Its test and `fleet_since` went with them. The rest of this page is from before that.

**How it showed.** In a model of 60 days, 6% more phones uploaded on one day of each week. Every daily release from the first peak on was marked, and so was every hour, which withholds the estimates for each hour.
A single such day did the same. A weekly peak of 4% marked nothing. Weekends that were 8% lower marked four days of each week.

**Cause.** Since [H1g](h1g-a-young-or-growing-fleet-hid-an-outage.md), one day is enough to show how large the fleet is, and a day that is over 5% below that is taken to lack phones.

**Two attempts**, each run against the tests of the marks. Both ended the false marks.

- *Go by the second largest full day.* `an_outage_that_begins_while_the_fleet_grows_fast_stays_marked` and `phones_that_all_came_in_one_hour_are_missed_when_they_are_shut_out` failed, so this brings back H1g and H1i.
- *Forget a peak of under 25% if the day after it is like the three days before it.* Every earlier test passed. But it leaves unmarked a fleet that gains phones on one day and has them shut out on the next, which can be a fifth of it.
  `phones_that_get_through_only_once_or_once_a_week_are_missed_on_the_other_days` was added for that case, and this attempt fails it.

**Why no rule can do both.** A phone uploads once a day, so a day with 106 uploads proves that there are 106 phones. Take two fleets of 106, in which six phones upload only on Sundays, or only once.
In the first, those six are switched off on other days, and see nothing. In the second, they see warnings as the others do, and cannot reach the service. An ordinary day's count is right in the first fleet, and 5.7% too low in the second.
The two log the same number of uploads in every hour, and a mark follows from the log alone, so both get the same marks. What differs is inside the missing phones, and later inside their sealed uploads.
Any log that is marked for lacking phones has such a second fleet. So to end any of these marks, by comparing weekdays or in any other way, leaves a wrong number unmarked.

**Why H1g stays.** Without it an outage gave a wrong number with no mark. With it every count is still released, with a mark, and only the estimates for each hour are withheld.

**What to do.** After a single busy day, a job can give `fleet_since`. That is no remedy for a weekly peak, since the next peak marks the job again. `docs/jobs.md` did not say so, and now does.

**Test.** `known_issue_h1j_the_days_between_a_fleets_ordinary_peaks_are_not_marked` is expected to fail. It has the same uploads as the added test above, and the opposite demand.

## The second reading

An independent review agrees that no fix is safe. The two tests are given the same uploads and the same job, and `hours_uneven` is a function of nothing else, so any rule gives both the same marks. In one of them the count is wrong.

It also looked for evidence outside the log. A phone could say in its upload that it had been shut out. But that would come only with its next upload, after the release and its mark are final, and a phone that never gets through again says nothing.
A front's own count of refusals misses phones that never reach it, and no reader could check it. What remains is for an engineer to declare that the peaks are harmless, as `fleet_since` does for one day. That would be the engineer's word, and not evidence.
