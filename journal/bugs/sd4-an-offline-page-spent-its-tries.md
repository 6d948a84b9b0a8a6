# SD4: a page that was offline spent the day's tries for a token

**Found by** an independent test of `7b0cf15e`.

**How it showed.** After eight runs in 36 minutes offline, a page asked for no token until the next day. An app had one as soon as it was online.

**The cause.** The browser's copy of the daily work never forgot a run in which nothing left.

**The fix.** Pages run the apps' code: see [one daily work](../one-daily-work-for-apps-and-pages.md). A page cannot know that a request did not leave. So for the timetable alone, a run had no network if no response came and every request was a GET, or was made offline. An upload always counts as having left.

**The cost.** None.

**The test.** `tools/browser/sdk-tabs.test.js`, in Chromium: "spends none of the day's tries".

**What else was considered.** To make no request while `navigator.onLine` is false would silence a browser that is wrong about that, and would miss a network that is connected and dead.
