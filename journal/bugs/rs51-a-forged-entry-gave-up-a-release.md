# RS51: a forged entry gave up a release that was served

Found by an independent test of K23's fix.

**How it showed.** The aggregators' token logged the nonce that gives a release up, and the release went from 200 to 410.

**Cause.** Fronts looked for that entry before they looked for the numbers, so that `lost` would be final.

**Fix.** The entry counts only while nobody has the numbers.

**Test.** `rs51_*`, in `accidents`.

**Cost.** A release that was given up is served after all if its numbers turn up. That token can still make one say `lost` for as long as they are missing.
