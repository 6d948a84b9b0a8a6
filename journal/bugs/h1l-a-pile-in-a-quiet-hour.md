# H1l: a pile in a quiet hour had no mark

**How it showed.** A fleet had 800,000 uploads an hour by night, a million by day and 1.2 million in the evening. An outage moved a quarter of one night hour's uploads into the next. That hour's release was 25% too high, and had no mark.

**Cause.** The release was seen to be unlike the same hour of earlier days. But its hours were then judged only against the median of all hours, which the pile had made it match, and against having too few uploads.

**Fix.** In a release that is unlike earlier days, an hour is also uneven if it is over 5% above its share of the whole fleet. A job that reads `hours_ago` is judged as before, since it needs each hour to be a 24th of the fleet, as this one was.

**Test.** `a_pile_is_marked_although_it_makes_a_quiet_hour_like_the_median_one` failed without the fix. It also demands no mark in that fleet without the outage. The tests' helper follows the new name of the function that it calls.

**Cost.** If outages have lowered an hour's share, that hour can be marked for a few days after they end. Shares are known only once there are three full days, so until then the median is all that there is to go by.

## The attempt to break it

An independent review put the pile in a deployment's second day. It had no mark, which is [H1m](h1m-a-pile-in-a-young-deployment.md).

It also looked for false marks, in a model of 12 days with no outage. The fleets had 5 to a million uploads an hour with chance noise, changed by −0.4% to 4% a day, and were flat or up to 20% busier by day. Each was run eight times, with this rule and without it.
From the fifth day on, the rule added marks to at most 1.3% of hours with 5 uploads an hour, 0.4% with 400, 0.2% with 10,000, and none with a million.
