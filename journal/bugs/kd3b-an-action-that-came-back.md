# KD3b: an action that the user came back to was never sent

**Found** by reading, in an independent test of `ae1dd5fa`. We then showed it in `phone`: the user trusts a sender and blocks it, the phone uploads, and the user trusts it again. A count of `trusted` never got that warning.

**Cause.** Only an action of a new kind made a row due again. That rule dated from when a row remembered one earlier count, and had to prevent a second. It now remembers them all, and each counter gets only what it has gained over any of them.

**Fix.** Any action that changes what a job can read makes the row due. A row remembers each state once, so there are at most eight.

**Test.** `kd3b_` in `phone`, which failed before the fix. It also goes back and forth once more, and sees no second count.

**Cost.** A few bytes for such a row. What [KD3](kd3-late-actions.md) leaves is left here too: the earlier count of `blocked` stays.

## What an independent test of this found (PH81, PH82)
Format 2 did not note what a row was counted with. We took it to have been counted with each of its actions, and missed two cases: an upload that was still pending, and a count from before any action. In each, a warning counted twice after the update. The second was older than this fix.
We stopped guessing. A row that format 2 has counted or sealed for these jobs takes no late action, just as it took none in that SDK. `ph81_` in `phone` failed before that.
