# H16: `hours_ago` mixed the phone's clock with witnessed time

Found by the independent review of `998b8ca`.

**How it showed.** On a phone whose clock was 8 hours fast, events that were 3, 5 and 7 hours old all had `hours_ago = 0`.

**Cause.** An event is dated by the phone's clock, and its age was taken from the view's witnessed time.

**Fix.** The age is taken from the phone's clock at the check-in, in both phones and in the protocol.

**Test.** `the_age_of_an_event_does_not_depend_on_how_the_phones_clock_is_set`, in the phone's `events`.

**Cost.** None. A clock that is set between the event and the check-in still shifts the age.

## The attempt to break it

By reading, events and their ages now use one clock. Nothing was found.
