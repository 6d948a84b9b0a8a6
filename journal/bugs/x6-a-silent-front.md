# X6: one front that did not answer stopped a relay's views

Found by the independent review of `998b8ca`.

**How it showed.** With one of two fronts frozen behind a proxy that answered pings, the relay refused 56 of 80 views.

**Cause.** The relay asked the fronts for the log one after another, and waited 30 s for each. It refuses views after 5 s with no news.

**Fix.** Every read is hedged (`Fronts::get`). After 400 ms of silence the next front is asked too, and the first good answer is taken. For blobs the wait is 5 s.

**Test.** `fronts::one_front_that_does_not_answer_does_not_stop_the_relays_views` in `attacks`.

**Cost.** A slow download can be made from several fronts at once.

## The attempt to break it
By reading only. The checkpoint, entries and blobs are all hedged, and a stale front's refusal passes the poll on to the next. Nothing was found.
