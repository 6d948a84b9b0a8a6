# SD5: a page's `fetchTokens` reached the issuer just after its upload

**Found by** an independent test of `7b0cf15e`.

**How it showed.** The request with the account's credential left 0.7 s after the anonymous upload. An app said `busy`.

**The cause.** The browser's copy of the call lacked the test of the timetable.

**The fix.** There is one such call, in `tasks.rs`: see [one daily work](../one-daily-work-for-apps-and-pages.md). The other direction was missing too. A page's `checkIn()` that had waited for a fetch left the moment that the issuer answered, and now says `busy`.

**The cost.** None.

**The test.** `tools/browser/sdk-days.test.js`, in Chromium against a cluster: "fetches no token that can wait just after its upload".
