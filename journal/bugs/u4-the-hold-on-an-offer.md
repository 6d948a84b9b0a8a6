# U4: a front could cut short the relay's hold on an offer

Found by the independent review of `998b8ca`.

**How it showed.** A front kept the relay a minute behind, and then passed on two checkpoints in a row. The first offer was shown for 50 ms, so its uploads named a handful of phones.

**Cause.** The hold also ended when witnessed time had moved on by a minute, and the front decides when the relay hears of that. It could also end the offer by falling silent, or by passing on a time beyond its slots.

**Fix.** The hold goes by the relay's own clock, or by a simulation's plan. While it lasts, silence does not stop views, and a checkpoint that would end the offer's slots waits.

**Test.** `tagging::an_offer_that_a_phone_has_read_is_shown_for_a_minute_whatever_the_front_withholds` in `attacks`.

**Cost.** The relay's configuration has an optional `clock_plan`. Its view can be up to a minute older than before.

## The attempt to break it
By reading, no checkpoint or silence ends the hold early. But the operator can still have the relay refuse views during it, by leaving uploads waiting. A test shows that, and it is [U4b](u4b-shedding-thinned-an-offers-crowd.md).
Two cures were considered and not built. Not shedding load during the hold leaves the relay unprotected after each new offer. Lengthening the hold by the time shed would show phones an hour that has closed.
