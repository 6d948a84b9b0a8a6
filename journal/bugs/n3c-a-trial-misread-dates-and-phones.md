# N3c: a trial misread dates without hyphens, and empty phones

**How it showed.** `tally job try --events` took the time `20300131` for a day in August 1970, so that a month of events fell in one release. It also took all rows whose `phone` was empty for one phone's, which the bounds then cut. Found by an independent tester of the clients, by reading the code, and then reproduced.

**Cause.** Any integer was Unix time, and any text was a phone's name.

**Fix.** A number is Unix time only if that falls after September 2001. Any other is read as a date, or refused. An empty `phone` is refused, with its row.

**Tests.** `a_date_without_hyphens_is_not_taken_for_unix_time` and `rows_whose_phone_is_empty_are_not_taken_for_one_phones`, in `commands`. Both failed without the fix.

**Cost.** Made-up times that count from zero are refused.

## The attempt to break it

An independent tester tried 28 ways to write a time in a CSV file, and three of an empty phone. Each was read rightly or refused, except that `2030013109`, a date with its hour, is also a Unix time and is taken for one.
