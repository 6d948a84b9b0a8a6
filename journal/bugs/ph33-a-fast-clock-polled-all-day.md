# PH33: a clock that was a day fast had the phone poll all day

**Found by.** An independent test of the fixes for `0a02a54c`, before they were released.

**How it showed.** After `saved`, every run said `day-used`, and asked for a retry.

**Cause.** PH7's fix waits for the ledger to reach the phone's day.

**Fix.** An upload ends the phone's day if its clock is over six hours ahead.

**Test.** `ph33_` in `sdk`.

**Cost, and what is left.** A clock that is some hours fast still polls until the true midnight on some days.

## The rest
A run whose check-in is done, while the ledger is still in that upload's day, now asks to be woken just after the ledger's midnight. The ledger's time may be standing still, so it never waits for more than half of what is left of its own day.

**Test.** `ph33_a_phone_whose_clock_is_hours_fast_` in `sdk`. Without the fix, the next run said `day-used` again.

**Cost.** After an outage of the ledger across midnight, a phone's check-in can come hours later in that day.

The rule of six hours skipped a day after an outage, and [was removed](ap53-an-outage-passed-for-a-fast-clock.md).
