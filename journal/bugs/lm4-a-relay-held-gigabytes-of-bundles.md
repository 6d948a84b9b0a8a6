# LM4: callers that hung up made a relay hold 2 GB

An independent test of `7b0cf15e` found it.

**How it showed.** Strangers sent 12,000 uploads of 16 kB a second to a relay whose line to the front had 100 Mbit/s. It grew by 2 GB in 20 s, and the front soon read no bundle whole.

**Cause.** An upload was charged to its connection, but its bundle outlived that. Each bundle was handed to the HTTP/2 library at once, where nothing bounded or dropped it.

**Fix.** All unanswered bundles share 64 MiB, and [wait for their line](lm6-no-bundle-arrived-whole.md) only for a bounded time. The rest are refused as `overloaded`.
In the same scene the relay grew by 121 MB, the front read the line's 780 a second throughout, and a phone was saved 0.08 s after the flood.

**Cost.** One atomic operation for each bundle. A flood of junk still takes its share of a line from phones, since a relay cannot tell them apart.

**Tests.** `bundles_take_a_bounded_room_though_their_callers_have_hung_up` and `bundles_that_a_line_has_no_time_for_are_refused_and_never_sent` in `relay`.
