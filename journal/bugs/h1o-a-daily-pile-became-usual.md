# H1o: a pile that came every day became usual

**How it showed.** In the fleet of [H1n](h1n-one-pile-hid-the-next.md), an outage moved a quarter of one hour's uploads into the next on three days running. The third pile was 25% too high, and had no mark.
That happened on a deployment's fifth day, and also on its twelfth.

**Cause.** Unless a job reads `hours_ago`, a release has no mark if its hours are like the median of the three days before, and do not lack part of the fleet. Two piles make that median a pile.

**Fix.** A release that is over 5% above its share of the whole fleet is not usual, whatever the days before it had, just as one below its share is not.
In a deployment's first days that share comes from earlier days, so a long release is not compared with a span that starts before the deployment did.

**Tests.** The known issue's test is now `a_pile_is_marked_although_it_comes_on_three_days_running`, with two more cases, and failed without the fix.
`a_long_release_is_not_taken_for_a_pile_because_the_deployment_is_young` failed with only the first half of it.

**Cost.** In a model of 40 days, a fleet that grew by 30% a day for eight days had 24 to 27 more hourly releases marked afterwards. Fleets with 30 or 1,000 uploads an hour had at most two more.

A pile that comes for longer changes the shares themselves, which is [H1q](h1q-a-daily-outage-became-the-fleets-rhythm.md).

## The attempt to break it

An independent review ran the models that [H1t's page](h1t-a-recurring-outage-was-judged-by-totals.md) describes. The fix held for an hourly count of check-ins. It compared a longer stretch only by its total, so counts of events could still be off with no mark, which is H1t.

The changed test is stricter than before. Its fleet, its piles and its two cases are the same, it has two more cases and two more days, and it is no longer expected to fail.
