# AP12: a schema's own `was_blocked` chose the wrong phone-days

**Found** by an independent test of `0a02a54c`. A job by `event_date` that tested it read 1,100 ± 51 for each 1,000 phone-days, for a true 1,000.

**Cause.** Readers took the column's name to mean that phones wait for actions. Phones wait only if the library fills it in.

**Fix.** Readers ask the schema, as phones do. That also mends jobs that are logged.

**Test.** `phones_keep_no_day_for_an_action_that_the_schema_declares_itself`. **Cost:** none.
