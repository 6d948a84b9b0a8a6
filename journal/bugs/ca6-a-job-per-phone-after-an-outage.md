# CA6: active phone-days halved after an outage, with no caveat

**Found by.** An independent test of `7b0cf15e`, with the Python SDK on a cluster.

**How it showed.** After a day with no uploads, a rate of 1,000 read 505 (441 to 590).

**Cause.** `after_outage` was spared for jobs that have phone-days, since those correct a count of events. A phone adds to a mean once in an upload, whatever time that covers.

**Fix.** A job with means has the caveat.

**Cost.** None on other days.

**Test.** In `results`, `meaning::a_job_per_phone_is_marked_after_an_outage_…`.

**What is left.** The number itself is AS3.
