# CA3: the mirror never wrote a day whose first instalment was not out

**Found by.** An independent test of `7b0cf15e`, on a cluster that was frozen for two days.

**How it showed.** The export had five days, and `tally release sync` wrote four, with no error.

**Cause.** It made a file only for the day before each release that was out.

**Fix.** A day has a file once any of its seven instalments is out.

**Cost.** None.

**Test.** In `cli`, `a_day_of_events_has_a_file_though_its_first_instalment_is_not_out`.
