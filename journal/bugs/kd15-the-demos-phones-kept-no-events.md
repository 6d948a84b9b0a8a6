# KD15, CS11: the demo's phones kept no events overnight

**Found** by independent tests of `0a02a54c`. In the demo, a job by `event_date` counted half of the events, and jobs on actions were 12% to 18% low.

**Cause.** To have a fresh meter, each phone lived each day as a copy of itself. That threw away the events which wait for their day to end, or for an action.

**Fix.** Each phone lives on, and only its meter is emptied.

**Test.** `demo::the_demos_phones_keep_their_events_until_the_day_has_ended`, which counted 4,914 of 9,600 links before. **Cost:** the library has one more method that no app may call. The SDK does not expose it.
