# H18: some arguments in SQL were accepted and ignored

Found by the independent review of `998b8ca`.

**How it showed.** The bounds and `noise` of `COUNT(*) AS uploads` had no effect, and nor had the second of `AVG`'s two kinds of bounds. A count that served two kinds of
quotient made a counter with an empty name.

**Cause.** `uploads` is no counter, `AVG` read whichever bounds came first, and sharing a counter rewrote it.

**Fix.** The first two are refused with a hint. The third went with H14. Two counts that give different `noise` no longer share a counter, which ignored one of them.

**Test.** `no_argument_is_accepted_and_then_ignored`.

**Cost.** None.

## The attempt to break it

By reading only. `max_rows_contributed` is accepted on `check_ins`, where a phone has one row and it can change nothing. No other argument is dropped.
