# FD3: a frozen tab blocked every other, and an opt-out that was made there was lost

**Found by** an independent test of `7b0cf15e`.

**How it showed.** One tab was frozen during its check-in. In another, `optOut()` had not returned after 45 s, and a third could not open. When the first thawed, it uploaded.

**The cause.** A task kept the Web Lock across its requests, a wait for that lock had no end, and a withdrawal stored nothing until it had the lock.

**The fix.** A withdrawal takes no lock: it deletes a mark ([SD1](sd1-an-opt-out-with-full-storage.md)). A tab can be frozen inside a transaction, which would hold up even that, so a note in `localStorage` has every later turn repeat the deletion. A holder that does not answer for four seconds loses the lock, and its write is then refused and done again.
A thawed tab may run its timers before it hears of the withdrawal. So a task compares the stored version with its own just before any request with a body. See [one daily work](../one-daily-work-for-apps-and-pages.md).

**The cost.** A quarter of a second before each upload or request for a token. A tab that is frozen between that look and the request, for under 1.5 s, relies on the broadcast.

**The test.** `tools/browser/sdk-tabs.test.js`, in Chromium: the two tests of a tab that "is frozen". `tools/browser/sdk-days.test.js`, in Chromium against a cluster: "frozen as it seals", in which the broadcast never comes.

**What else was considered.** Stealing the lock after a fixed time would take it from a slow phone that is still counting. Asking the holder tells the two apart, since counting is on the worker's thread.
