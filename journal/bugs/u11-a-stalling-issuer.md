# U11: a stalling issuer chose the moment of an account's upload

Found by the independent review of `998b8ca`.

**How it showed.** It was found by reading. In an app with its own timers, a check-in waited for the lock that a fetch of tokens held, and went ahead the moment that the issuer answered.

**Cause.** A phone has one session at a time, and a check-in waited for any other.

**Fix.** A check-in that finds a fetch of tokens under way returns `Retry` at once, with the code `busy`. It still waits for other sessions.

**Test.** `a_check_in_does_not_wait_for_a_fetch_of_tokens` in `sdk`.

**Cost.** Such a check-in is put off until its next try.

## The attempt to break it
By reading only. A check-in that is already waiting gives up as soon as the fetch turns to the issuer, and `do_daily_work` moves a check-in that is near a fetch. Nothing was found.
