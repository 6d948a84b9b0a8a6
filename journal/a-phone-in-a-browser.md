# A phone in a browser

**The problem.** The SDK blocks on files, threads and the network, and a page has none of those. A first trial ran the `phone` crate in Chromium with its state in memory, through a proxy, because the relay sent no CORS header.

| Option | | |
|---|---|---|
| The whole SDK in a worker, on synchronous requests | They cannot bypass the HTTP cache, through which a server could mark a browser. An opt-out would wait for them | Not built |
| A second SDK in TypeScript, around `phone` | The history, the timetable and the checks of rows would be written twice | Not built |
| **The same crate, one step at a time** | TypeScript makes the requests and stores the files. The timetable is shared, and at first a second driver followed it | Chosen |

**Durability.** `phone` expects a write to be durable when it returns, and IndexedDB cannot be waited for. But nothing leaves the phone during a step. So all of a step's writes go in one transaction before its requests are made,
and if that fails the worker's phone is thrown away. A reload is then a crash between two steps, which the phone survives already.

**The second driver** lacked rules of the first, and its tasks kept the lock while they waited. [Both are gone](one-daily-work-for-apps-and-pages.md).

**Tabs and eviction are one problem**: the worker's copy may not be what is stored. Each write stores a random revision, and each call takes a Web Lock and compares it. The comparison is made again inside each write,
or an eviction during a check-in would leave some of a phone's files. A browser that finds nothing is a new installation, and those give no job a second budget. We had expected eviction to need a mechanism of its own.

**No `wasm-bindgen`.** The boundary is eight imports and two exports, which pass named buffers. Its generator would have been one more program to compile for every build. The price is one small file with `unsafe`.

**The clock.** Fixed times go by processor time, which a page cannot read.

| In its place | |
|---|---|
| The monotonic clock | A tab that was frozen while it counted would send an empty upload, and lose its rows |
| A clock that stands still | Counting had no cutoff, so the operator could write a job that overruns only for some rows. And a stall held up only a tab that was still counting |
| **The sum of the gaps between readings, each counted as at most 1 ms or one tick** | Chosen. Counting reads the clock at every row, so it is cut off as on a phone, and a freeze costs it 1 ms. Encoding the state reads no clock, so a stall can still show how long that took |

A step now ends at the second multiple of its time, as on a phone. The worker sleeps for the rest with `Atomics.wait`, and spins only where that is refused.

**A restored profile** is not noticed. At first the guide only said so, and such a browser could spend a job's budget again. Only the last of these was built.

| Option | |
|---|---|
| A stamp in the origin's private file system | A page sees only its time of last change, which backups restore |
| A key that cannot be exported | It is in the profile like any other value |
| Charge each day on which the page did not run as the worst case | That is safe, but would silence everyone who closes a laptop for the weekend |
| Ask a server what the browser has sent | The meter exists to hold against that server |
| **Always take a new installation's terms** | Default jobs have noise for the worst case, so they lose nothing. With `noise = 'typical'` a browser sends only the wide counts, and it skips any other job that needs a meter |

Two gaps remain. The limit on all jobs together goes back with the profile, as it does at a reinstall. And a restored browser may seal again for a day that it has used, which with a stale view can be one of the last three.
Both uploads then carry one token, so a group counts only one. Without tokens both count.

**CORS** is one wrapper, around whatever a public server serves. It leaves out the engineers' API. The header goes only to requests that have an `Origin`, and on answers that a cache may keep, so a relay's views and every receipt go without it.
An upload names no content type, which saves its preflight.
