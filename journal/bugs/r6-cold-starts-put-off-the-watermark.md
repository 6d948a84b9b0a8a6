# R6: each cold start put off the watermark

Found by the independent review of `998b8ca`.

**How it showed.** After 32 minutes with a cold start every eight, a rollback was released with 10 of 90 saved uploads.

**Cause.** A generation's first watermark is only a nonce, yet it started the ten minutes until the next one again.

**Fix.** It no longer does. [The witnesses](k2-a-rollback-went-unseen.md) now reveal such a rollback in any case, so this matters only if they lose their disks too.

**Test.** `f13_cold_starts_do_not_put_off_the_watermark_in_the_ledger`, in `aggregator-host`.

**Cost.** None.

## The attempt to break it

By reading, and by running its test. The time of the last real watermark is replicated and survives any number of cold starts, so none of them postpones the next. Nothing broke.
