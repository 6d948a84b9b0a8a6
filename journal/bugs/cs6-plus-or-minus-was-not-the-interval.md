# CS6: `±` was not the interval that was drawn

**Found by** an independent test of `0a02a54c`, in Chromium.

**It showed** as "582 ± 1,329" for an interval from 400 to 1,911, and as a real difference that was "within noise".

**Cause.** The page took a count's upper half-width for its margin, and made differences from that.

**Fix.** `±` is used only where both sides are equal. Differences [come from the API](../the-console-draws-what-it-is-given.md).

**Test.** "a lopsided interval is given by its two ends, and so is a difference of two".

**Cost.** Longer cells.

**The rest.** The page still wrote `±` if the sides differed by one, and the command if they differed by a tenth, so the two gave one number different ends. `agreement.test.js` had been loosened to allow it. Both now write `±` only for equal sides, and that test is as strict as it was.
