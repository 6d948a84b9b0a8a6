# AP50, AP51: late actions that were dropped

**Found by.** An independent test of `63cddcec`, with the Python SDK against a running deployment.

**How it showed.** A job by `event_date` never heard of a report that came after a late block (AP50). Nor did any job, after a burst of 1,000 equal warnings or 4,000 equal scans (AP51).

**Cause.** Both come from [the fixes of PH40 and PH43](ph40-late-actions-counted-wrongly.md). A row knew only the last way in which it was counted, so one correction for either cursor closed it for both. And any excess erased every counted warning, before equal events were folded.

**Fix.** No correction closes a row. It keeps each way in which it was counted, five at most, and a counter gets what exceeds them all. We first meant to close each cursor by itself, but that would still have lost a report on the day after a late block. A list of none or one is encoded as the `Option` was, so stored rows open unchanged.

Events now fold first. Then a row forgets its names beyond 20,000, then counted warnings go, as few as it takes, and only then more names and rows. Our first version forgot every name before any counted warning. An independent test found that 950 counted warnings then cost a fresh one its report, in a burst of 15,000 (PH55, `ph55_` in `phone`).

**Test.** `ap50_` and `ap51_` in `sdk` draw the times of runs and of three actions on each warning, with lost receipts and bursts. Before the fix they counted 6 and 4 reports of 12, and `ap51_` counted 5 with only the first fix.

**Cost, and what is left.** Up to 16 more bytes for a warning. A job evaluates a corrected warning up to five times, where it was twice, within the same fixed time. Beyond 1,000 different warnings, the oldest still take no more actions. [KD3's rest](kd3-late-actions.md) is as it was.
