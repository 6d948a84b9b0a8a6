# SD9: a page that was visited every few days lost a visit's events at every token

**Found by** an independent test of `7b0cf15e`.

**How it showed.** With a visit every five days, jobs by day got 6 of 8 warnings. An app got all 8.

**The cause.** Pages had no shared run. Each check-in barred the fetch for longer than the visit, so the token ran out, and a whole visit went to the next. Rows were then over a week old.

**The fix.** Pages run the apps' daily work, with its shared run: see [one daily work](../one-daily-work-for-apps-and-pages.md). Two like faults went with it. An account that was given in a deployment with no issuer took the day's first run. And `keepWorking` slept through an opt-in, so the first token took the second visit.

**The cost.** As for an app, such a fetch leaves within 20 s of an upload. A visit that is shorter than the moment drawn does not get its token. At first, [a link ended the whole run](fc1-a-link-ended-a-shared-run.md).

**The test.** `tools/browser/sdk-days.test.js`, in Chromium against a cluster: "that is seldom visited".
