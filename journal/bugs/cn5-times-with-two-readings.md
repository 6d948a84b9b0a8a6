# CN5: two kinds of time were misread in silence

**Found by** an independent test of `0a02a54c`.

**It showed** as three days merged into one, for times such as `2030010109`, and as events on the wrong day, for `01:30:00 JST`.

**Cause.** Any number from a billion up was a Unix time. The parser for RFC 2822 takes a zone that it does not know for UTC.

**Fix.** A column whose every number spells an hour of this century is refused, with the two formats to choose from. Only UTC may be named, in any form of time. A zone that `--time-format` reads by `%Q` was ignored too, and is heeded.

**Test.** `a_time_with_two_readings_is_refused`.

**Cost.** `EST` and `PDT` in RFC 2822 were read rightly, and are refused with the rest.
