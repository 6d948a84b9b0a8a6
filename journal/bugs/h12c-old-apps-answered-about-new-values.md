# H12c: an old app answered a rate that covered new values without naming them

**How it showed.** After the schema gained `qr_code`, an old app answered `COUNTIF(kind NOT IN ('download', 'other')) / COUNT(*)`. It could add only to the denominator, so the rate followed the app's rollout.

**Cause.** A phone skipped a job that named a value which it lacked. It could not tell which values a job covered without naming them, since the job did not say what its schema had.

**Fix.** A question has a new member, `needs`. For each column whose values a counter covers without naming them, it gives the least and the greatest of those values, with names numbered from 0. That is so under a negation, in a range,
in an `ELSE`, and in a sum, an average or a percentile. An app whose schema lacks any of them skips the job. A schema never loses a name, so counting them is enough. The choice depends only on the offer and the app, and a skipped job still
draws on the limits, so the privacy bounds and the fixed time are as they were. Releases of such a job have the caveat `older_apps`.

Three things need nothing, because skipping would make a right number short: a job with one counter, a `WHERE` or a `GROUP BY`, which treat all counters alike, and a number that describes the phone, such as `app_version`.

**Test.** `a_rate_that_covers_new_values_without_naming_them_is_skipped_by_an_old_app` compiles thirteen questions against a grown schema, and gives each to an old app and a new one. The first is the case that showed the bug, and fails if the compiler leaves `needs` out.

**Cost.** The protocol has the new member, which `docs/protocol.md`, its vectors and `outside/` follow. The counts beside such a rate leave out old apps too. The caveat is there even if the schema has never grown, since it follows from the job alone.

## The attempt to break it

An independent review gave more questions to an old app. It found counts that left out old apps with no mark ([H12e](h12e-old-apps-left-out-unmarked.md)), and a share of updated phones that read 100% ([H12f](h12f-every-phone-seemed-updated.md)).
That `needs` leaves out a `WHERE`, a `GROUP BY` and a single counter does no harm in itself: an old app that answers counts all that it recorded.
