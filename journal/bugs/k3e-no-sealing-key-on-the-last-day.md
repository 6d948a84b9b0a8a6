# K3e: after an outage, a group saved nothing on its last endorsed day

**How it showed.** The check of the promises moved the clocks to the last day of the chips' endorsements. Phones still sealed uploads, and every one was answered 503.

**Cause.** Since [K3's fix](k3-a-retired-chip-got-todays-keys.md), a day's sealing key passes only to chips that are endorsed for the next day too. A group usually gets through its last day on the day before's key,
but this one had drawn none for days.

**Fix.** A leader whose group is behind first gives it the key of the day before its chip's last.

**Test.** `the_last_endorsed_day_is_saved_and_released_after_days_without_a_sealing_key` in `accidents`.

**Cost.** None.

## The attempt to break it

A second review attacked it by reading, and ran nothing. The earlier key is never drawn for a day before that of the key in use, and the enclave still refuses to seal a later day under it. A group that has no sealing key at all still draws today's, so it cannot begin on its last endorsed day. It found no other fault.
