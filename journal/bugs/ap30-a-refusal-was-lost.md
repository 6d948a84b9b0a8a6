# AP30: turning domains off was lost while they were being turned on

**Found by.** An independent test of the fixes for `0a02a54c`, before they were released.

**How it showed.** On three phones of three the call returned at once, and the next upload named a domain.

**Cause.** PV3's fix skips a call that changes nothing. It read the stored choice while the first call had yet to change it.

**Fix.** The calls take turns, and one that turns domains on yields to any refusal that began after it.

**Test.** `ap30_` in `sdk`.

**Cost, and what is left.** An opt-out may wait for such a call. It stops uploads before that.
