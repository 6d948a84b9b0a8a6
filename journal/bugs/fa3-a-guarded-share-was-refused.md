# FA3: a guarded share was refused, with a hint that could never fire

Found by an independent test of `3f187e36`. It was never released.

**How it showed.** `a / GREATEST(b, 1)` with `> 20%` was refused, and the hint said to write `> 20`.

**The cause.** The fix of FD6 took any constant beside a count for a change of unit, and its hint assumed a percentage.

**The fix.** A constant that keeps a divisor from zero is passed over, and the hint gives both readings. From the same test's leads: a test of a total, as in `IF(COUNT(*) < 1000, 1, 0)`, now counts as growing with the hours. And SQL with `>=` finds the job that an earlier release made of it, so that creating it again spends nothing.

**The test.** `a_share_with_a_guard_is_a_share_and_any_other_number_gets_both_readings_of_its_limit`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
