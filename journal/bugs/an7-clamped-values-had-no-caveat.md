# AN7: a clamped percentile or a raised average had no caveat

**Found** by an independent test of `0a02a54c`. On `check_ins`, a 90th percentile bounded at 10 read "10 (10 to 10)" for a true 30, and an average bounded below at 40 read 43.7 for 16.8. Neither was `bounded`.

**Cause.** A counter of check-ins counted as cut only if a row could pass its cap.

**Fix.** A job is also `bounded` if the bounds of an average or a percentile are narrower, at either end, than the value's range. That is read from the job, so it covers those that are logged.

**Test.** `an_average_or_a_percentile_is_bounded_if_values_are_clamped_at_either_end`. **Cost:** none.
