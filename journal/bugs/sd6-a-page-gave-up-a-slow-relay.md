# SD6: with two relays, a page gave up a request after 8 seconds

**Found by** an independent test of `7b0cf15e`.

**How it showed.** One relay was down and the other took 9 s. An app was `saved`, and a page was `unreachable`.

**The cause.** A page has no limit for connecting alone, so the whole request got 8 s whenever another address was left.

**The fix.** Every request gets its 30 s. After 8 s the next relay is asked too, and the first answer wins. A relay that has answered in this task is waited for alone, so a slow one is sent a new upload once.

**The cost.** A relay that falls silent during a task costs 30 s in place of 8.

**The test.** `tools/browser/sdk-tabs.test.js`, in Chromium: "waits for a slow relay when the other is down".
