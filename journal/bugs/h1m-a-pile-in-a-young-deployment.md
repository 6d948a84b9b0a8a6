# H1m: in a deployment's first days, a pile in a quiet hour had no mark

**How it showed.** The fleet of [H1l](h1l-a-pile-in-a-quiet-hour.md) had its outage on its second day. The hour that took the pile was 25% too high, and had no mark.

**Cause.** H1l's rule goes by each hour's share of the fleet, and there are no shares until three full days are known, which is on the fifth day at the earliest.

**Fix.** Until then, an hour has a pile if it is over 5% above the same hour on each of the last four days, beyond what chance explains in both numbers. As before, that counts only in a release that is unlike earlier days.

**Test.** `a_pile_in_a_quiet_hour_is_marked_before_the_hours_shares_are_known` puts a pile in each of the second to the fifth days. Without the fix, the first of those had no mark.

**Cost.** An ordinary hour is marked if the same hour had a partial outage on every earlier day, which can happen on the second. In the model that H1l's page describes, this rule added marks by chance to at most 1.6% of the second to the fourth days' hours with 5 uploads an hour,
to 0.7% with 30, and to none with 10,000 or more.

An hour that has never had uploads before has only the median to go by. Its log is the same as that of a fleet which is always so busy in that hour, so to mark it would be to mark every deployment's whole first day.

## The attempt to break it

An independent review put a pile in the same hour of two days. The first hid the second, which is [H1n](h1n-one-pile-hid-the-next.md).
