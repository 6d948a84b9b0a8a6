# ND50: an inquiry went to a gateway key that had been retired

**Found by.** An independent test of [the fix of S11](../verdicts-without-a-key.md), before it was released.

**How it showed.** After `tally gateway retire`, a phone that encapsulates got 400 for its inquiry, and uploaded nothing while it waited.

**Cause.** The phone used the key of its upload's offer for seven days, and fronts keep an old key for one.

**Fix.** It uses the key of the view's offer, once that is proven to be logged and current. To keep old keys for longer would not have covered a lost one.

**Test.** `nd50_` in `phone`.

**Cost.** None.
