# FD2: a tab that stayed open on a laptop checked in on one day in three

**Found by** an independent test of `7b0cf15e`.

**How it showed.** After 56 hours of sleep, there was no run in eight hours awake.

**The cause.** `keepWorking` set one timer for up to two days, and timers may stand still while the computer sleeps.

**The fix.** It sleeps a minute at a time, until either the wall clock or the sum of its sleeps says that the run is due.

**The cost.** A timer each minute. A laptop that sleeps from before its moment until the next day still has no upload on that day, and the next carries its events.

**The test.** `tools/browser/sdk-tabs.test.js`, in Chromium: "soon after a sleep that its timers did not count".

**What else was considered.** To run on waking, whenever the day has changed, would tie uploads to the start of the working day.
