# SD2: while a server was silent, no tab wrote a row

**Found by** an independent test of `7b0cf15e`.

**How it showed.** With the relay paused, `flush()` still waited after 45 s. The tabs were closed, and three warnings were lost with no error.

**The cause.** A task kept the one lock across its requests, so that no write could show in their timing.

**The fix.** A task takes the lock only for each step, so rows are written at once. It then reads the state again, and goes on. The wait for the lock and that reading take a fixed time. `flush` throws after 20 s, as the guide says. See [one daily work](../one-daily-work-for-apps-and-pages.md).

**The cost.** One second before each batch of requests but the first. With the first too, a check-in took 4.1 s in place of 1.8.

**The test.** `tools/browser/sdk-tabs.test.js`, in Chromium: "writes rows in every tab while a server is silent". `tools/browser/sdk-days.test.js`, in Chromium against a cluster: rows that two tabs write during a check-in are in its upload.
