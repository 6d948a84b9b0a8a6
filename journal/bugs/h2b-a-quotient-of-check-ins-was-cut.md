# H2b: a quotient of check-ins was cut on each side alone

**How it showed.** A job divided the sum of `warnings_seen` by that of `links_scanned_seen`, and bounded each at 5. On a real deployment it read 0.463 (0.421 to 0.510) for a true 0.111, and `tally release get` named neither bound.
Found by an independent tester of the clients.

**Cause.** [H2's fix](h2-quotients-of-different-rows.md) refuses a quotient whose bounds cannot hold one row, but made an exception of `check_ins`. Each side was then cut to its own bound, and the larger lost more.

**Fix.** The exception is gone, so no bound cuts a value in any quotient. The refusal points to `AVG`, whose bounds are shown with its results.

**Test.** `a_quotient_of_check_ins_is_refused_if_its_bounds_would_cut_either_side` failed without the fix.
One case of [N3b's test](n3b-a-trials-truth-was-cut-by-the-bounds.md) was such a quotient. It now asks for the same number with `AVG`, with the same rows, bounds and truth.

**Cost.** Such SQL no longer compiles, so a quotient of `_seen` columns has the noise of their whole range, 0 to 1,000. A job that was logged from it before goes on as it was, and should be replaced.

## The attempt to break it

An independent tester gave `tally job try` nine quotients of `check_ins`, with aliases, `SAFE_DIVIDE`, `IF` and a bound one short of the range. Five were refused, and the intervals of the other four held the truth.
