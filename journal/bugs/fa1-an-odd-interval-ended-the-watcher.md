# FA1: an odd interval ended every front that has a webhook

Found by an independent test of `3f187e36`. It was never released.

**How it showed.** A job in JSON with a percentile's edges at 2^53, and a limit, put such fronts into a crash loop.

**The cause.** Rounding put the interval's ends out of order, and the fix of FD1 passed them to `f64::clamp`, which panics at that.

**The fix.** The side that faces the limit is chosen by a comparison.

**The test.** `an_interval_whose_ends_are_out_of_order_ends_no_watcher`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
