# N1d: phones held back after a long release, with no mark

**How it showed.** With the real meter. A job with one release of four weeks was followed by a daily one. Both had noise for the worst case, and nearly all that a phone allows. A phone at every bound held back from the second job's second day on,
and the release had no caveat.

**Cause.** `shared_limit` took each day of a job to cost the same. The i-th upload in a release costs 2i − 1 times the first, so 28 days can hold the dear end of a release without its cheap start.

**Fix.** `spending::most_charged` adds what the release at the start of those days costs beyond its even share, and takes off what the one at their end costs less. The caveat's words no longer blame jobs with less noise alone.

**Test.** `a_job_is_marked_if_the_dear_end_of_a_long_release_can_make_phones_hold_back_from_it` demands the mark on each day when the meter holds back. It also demands none where one weekly job follows another. It failed without the fix.

**Cost.** More releases have the caveat, in the four weeks after a job with long releases ends, if the jobs take nearly all of the limit.

## The attempt to break it

An independent review ran the real meter against 6,000 random sets of up to six jobs, each taking nearly all the room that admission left. They had ten schedules, lasted 3 to 84 days, and began at odd hours or as another ended.
A phone at every bound uploaded early, late, by turns or at random. It held back 2,174 times, and each time the release had the caveat. The search took a minute, and was not kept as a test.
It ran before the fix of [N1e](n1e-a-clock-across-midnight.md), with right clocks. After that fix, this test's five pairs of jobs at epsilon 3.9 were run with clocks from two days behind to two days ahead, and no phone held back without the caveat.
