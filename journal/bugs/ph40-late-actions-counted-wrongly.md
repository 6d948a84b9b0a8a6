# PH40 to PH45: what the fixes of KD3, JN18 and PH6 got wrong

**Found by.** An independent test of the fixes for `0a02a54c`, before they were released.

**How it showed.** A warning that was trusted and then reported counted twice (PH40). A rate of first rows read 3/3 for 1/3 (PH41). One warning was in two buckets of a percentile (PH42). 1,001 scans ended the wait for late actions (PH43). After four days away, a block within 30 minutes read `none` (PH44). After an update, a count was 1 for 4 with nothing to mark it (PH45).

**Cause.** A row knew only its last telling, and not its place. Only a move between cohorts was guarded. Any table's excess erased idle warnings. A hurried upload waited for nothing. And coverage heard only of the new schema.

**Fix.** A warning is corrected once, and not at all for a job that uses first rows or whose counts it would lower. Idle warnings go only if that makes room. A hurried upload needs a week's gap, and still waits three hours. The first upload after an update gives the old schema's size.

**Test.** `ph40_`, `ph41_`, `ph43_` to `ph45_` in `phone`.

**Cost, and what is left.** Those jobs miss late actions, as they did before KD3's fix. Three of these rules lost counts in turn, and were replaced: see [AP50](ap50-late-actions-were-dropped.md) and [AP57](ap57-the-day-of-an-update-was-short.md).
