# CA11: a full table lost a funnel's step

**Found by.** An independent test of `7b0cf15e`, with the Python SDK.

**How it showed.** A flagged scan, a warning, another flagged scan and 1,200 plain ones gave no second step.

**Cause.** Over 1,000 rows, the oldest equal events shared a row first, across the warning between them.

**Fix.** Neighbours share rows first, which keeps the order. Others do only if that is not enough.

**Cost.** One more pass over the rows of a full table.

**Test.** In `phone`, `steps::a_full_table_keeps_the_order_of_its_events_…`.

**What is left.** If too few equal events are neighbours, the order can still change. Events of another table between them are enough for that, as a later test showed (FG5). The other choice is to drop events.
