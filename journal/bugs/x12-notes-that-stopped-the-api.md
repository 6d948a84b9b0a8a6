# X12: one job's notes stopped the engineers' API

Found by the independent review of `998b8ca`.

**How it showed.** A job sent as JSON had a percentile of 15,000 buckets. Two scrapes of `/api/metrics` then held both of a front's turns on the processor, and other requests waited.

**Cause.** Only the length of a job's notes was checked. A percentile costs the square of its buckets for each row.

**Fix.** A job may have 48 measures, with 16 buckets or 49 ages each. A front refuses a job with more. If one is logged anyway, `Notes::of` gives it no measures, so no reader works
them out, and its counts are still shown. An estimate for each hour now costs the same in a release of any length.

**Test.** `measures_that_would_take_a_front_too_long_are_refused_and_never_worked_out`.

**Cost.** SQL can no longer select more than 48 rates, averages, percentiles and hourly estimates, or give one a name of over 128 bytes.

## The attempt to break it

By reading only. With the limits, no formula indexes outside a row or costs more than about a thousand steps, whatever its columns, edges and ages.
