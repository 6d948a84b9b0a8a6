# DC8, FD7, DS5, L18: a lower bound silenced an upper limit

Found by an independent test of `7b0cf15e`.

**How it showed.** A limit of 1,000 on a sum of counts raised nothing for `at least 16310 (15083 to 316956)`, and the job was listed as watched. An outbreak causes just that mark, since phones pass their caps.

**The cause.** Every number that said "at least" was dropped, whichever way the limit pointed, and so was every `unverified` release. Had it been kept, its long upper side would have hidden it (FD1).

**The fix.** A lower bound is held against an upper limit as any number is. It never fires a lower limit. An `unverified` release is read: its counts are lower bounds, and its rates are of the uploads that are left, which a loss does not choose by their contents. Only a total that a loss may move either way, such as a difference, is passed over there. Whatever the newest release cannot settle is listed in `unwatched`. See [limits and intervals](../limits-and-intervals.md).

The old test `a_release_whose_marks_explain_a_rise_raises_no_alert` demanded silence for a rise in an `unverified` release. It now demands the alert.

**The cost.** An alert on a lower bound is shown as over once that bound is back under the limit, though the truth may not be. The job is then listed as not watched.

**The test.** `a_lower_bound_passes_an_upper_limit_and_never_a_lower_one`, `an_unverified_release_fires_whatever_lost_hours_cannot_explain` and `a_limit_that_the_newest_release_cannot_settle_is_shown_as_not_watched`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
