# H1o: a pile that came every day became usual

This bug is open.

**How it showed.** In the fleet of [H1n](bug-h1n-one-pile-hid-the-next.md), an outage moved a quarter of one hour's uploads into the next on three days running. The third pile was 25% too high, and had no mark.
That happened on a deployment's fifth day, and also on its twelfth.

**Cause.** Unless a job reads `hours_ago`, a release has no mark if its hours are like the median of the three days before, and do not lack part of the fleet. Two piles make that median a pile.

**Test.** `known_issue_h1o_a_pile_is_marked_although_it_comes_on_three_days_running` is expected to fail.
