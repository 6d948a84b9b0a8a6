# N11: an export's `--from` dropped a time's offset

Found by the independent review of `998b8ca`.

**How it showed.** `--from 2027-01-10T06:00+06:00` began at 06:00 UTC, and a time that ended in `Z` was refused.

**Cause.** The time was parsed as one without a zone, which ignores an offset.

**Fix.** A time with an offset or `Z` is read as an instant. One that names a zone and gives no offset is refused.

**Test.** `exports_have_stable_columns_and_load_in_pandas_and_duckdb`.

**Cost.** None.

## The attempt to break it

By reading only. `--from` and `--to` share one parser, an offset of half an hour rounds up to the next slot, and a named zone without an offset is refused.
