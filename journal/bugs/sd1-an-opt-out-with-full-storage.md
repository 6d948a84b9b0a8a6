# SD1: with full storage, a browser's opt-out had no effect

**Found by** an independent test of `7b0cf15e`.

**How it showed.** `optOut()` threw `QuotaExceededError`, and the next day's upload held the three warnings that the user had withdrawn. `nameDomains(false)` did the same with a domain.

**The cause.** On a phone the commit point is an empty file. In a browser it was in one transaction with the whole new state, and failed with it.

**The fix.** A consent holds only while its mark is stored, and a withdrawal deletes the mark, which Chromium allows at any quota (`web/withdrawals.ts`). Whichever tab opens the phone next does the wiping. If an opt-out's wiped state finds no room, the state is deleted, as on a phone.
Opening used to write too, so a page with full storage could not even open. What it writes now waits for the next write.

**The cost.** Two more small transactions for each withdrawal. After an opt-out with no room, a new opt-in is that of a phone which has lost its state.

**The test.** `tools/browser/sdk-tabs.test.js`, in Chromium: "opts out with full storage" and "turns domains off with full storage". Both also fill `localStorage`.

**What else was considered.** Always deleting the state is simpler, but every opt-out would then forget the hour of installation, and bar that day's upload. A mark that is written needs room, wherever it is put.
