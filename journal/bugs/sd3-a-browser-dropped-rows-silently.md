# SD3: a browser dropped rows from a full store, and reported nothing

**Found by** an independent test of `7b0cf15e`.

**How it showed.** After 1,200 different warnings, an app reported `STORE_FULL` 200 times, and a page nothing.

**The cause.** The page was told only of the rows that the schema refused.

**The fix.** Every answer of the WebAssembly says how many more rows have made way, so those that go when an upload is carried are counted too. Errors now have the guide's `kind`.

**The cost.** None.

**The test.** `tools/browser/sdk-tabs.test.js`, in Chromium: "says how many rows a full store has dropped".
