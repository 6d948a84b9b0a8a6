# H1b: the day after an outage was released as a wave

**How it showed.** In a model of the SDK's schedule, the releases of the day after an outage had far more events than usual, and `hours_uneven` was 0.

**Cause.** The fix for H1 took an outage to show in a release's own number of uploads. But a phone uploads once a day however late it is, and sends all that it has seen since
its last upload. So the day after has its usual uploads, and up to twice the events. An outage that ends before midnight leaves its own day's number as it was, too.

**Fix.** A release that counts events rests on the day before as well. A stretch of hours is usual only if it matches earlier days hour by hour, and not just in total.

**Test.** `a_count_that_an_outage_moves_is_marked_also_on_the_day_after` demands a mark on every release of 1, 6 or 24 hours that is more than 5% off, after four outages, and none in a steady fleet.
The planted bug is `day-after-an-outage-not-marked`.

**Cost.** An outage of about ten minutes can now mark its day's daily release, and all of the next day's releases of events.

## The attempt to break it

A second review attacked it by reading, and ran nothing. It tried counts through the `_seen` columns of `check_ins`, a job with both plain counts and estimates for each hour, outages of several days, and closes that are logged after the release. It found no moved count without a mark, apart from [H1c](h1c-a-long-outage-became-usual.md).
