# FL5: the tour's wave could not be sealed in one slot

**Found by** an independent test of `0a02a54c`, once, at a load of 185.

**How it showed.** The tour in `outside/` gave up on "the next wave waits for its answers".

**Cause**, from reading. A wave needs 24 new uploads of the present slot, and a slot lasted twelve seconds. Where one took half a second to seal, no wave could begin. The harness also polled for a flag that is set only while a wave waits.

**Fix.** The clock stands until the wave is on its way, and runs again before the first blow. The harness blocks on the flag.

**Test.** `outside/run test`. The failure was not reproduced, before or after. That run's status also showed overdue releases, which this does not explain.
