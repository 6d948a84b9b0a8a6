# FC1: a link that was followed during a shared run stopped the whole visit's check-in

**Found by** an independent test of the fixes for browsers, before their release.

**How it showed.** A site of two pages was visited every five days, and the user left the first after 2 s. Four visits of five made no upload, and their events were lost to jobs by day.

**The cause.** [SD9](sd9-rare-visits-lost-their-events.md) gave pages the shared run, which bars both tasks before any request leaves. An app is seldom killed, but every link ends a page.

**The fix.** A page stores the moment that it drew for the fetch, until the run ends. The next page goes on with that run: it checks in despite the bar, and fetches at the same moment if that is still to come. If it has passed, the request may have left, so none is made: no upload may be beside two fetches. A task's first request also no longer waits out the fixed second, since no server has a moment to measure it from.

**The cost.** A moment that falls between two pages brings no token in that visit.

**The test.** `tools/browser/sdk-days.test.js`: "goes on with such a run".

**What else was considered.** To write the bar just before the fetch leaves would take a turn, which waits for the check-in's step. The front could then move the fetch.
