# Y4: a phone that was suspended before it sealed destroyed its warnings

Found by the independent review of `998b8ca`.

**How it showed.** An app was stopped for three hours during a check-in's deliberate pause. On waking it sealed for an hour that had closed,
deleted its warnings, was told `closed`, and reported that it was done.

**Cause.** The view's age was checked once, against the time at which the check-in began.

**Fix.** At the last moment before the write that seals, the phone refuses with `out-of-date` if the check-in began more than ten minutes ago
by the wall clock. The app then retries, with all its warnings. The check depends on nothing that was counted.

**Test.** `a_phone_that_is_suspended_before_it_seals_keeps_its_warnings`, in the phone's `life`.

**Cost.** A check-in whose downloads take over ten minutes needs a second try, which finds them stored. A long suspension between that write
and the request still loses the day, as P1 allows of an upload without a receipt.

## The attempt to break it

By reading, the check is made after the fixed time and before the write, and a clock that is set back is refused too. Nothing was found.
