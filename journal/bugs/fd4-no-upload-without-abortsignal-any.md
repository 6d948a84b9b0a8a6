# FD4: without `AbortSignal.any`, a page recorded but could never upload

**Found by** an independent test of `7b0cf15e`.

**How it showed.** With that function deleted, as in Safari before 17.4, `doDailyWork()` threw, and ended `keepWorking`.

**The cause.** Tasks joined their signals with it, outside the promise that catches errors.

**The fix.** `within` in `web/waiting.ts` joins them with listeners, and all of `doDailyWork` is guarded. The guide names the least Safari, which was not run.

**The cost.** None.

**The test.** `tools/browser/sdk-tabs.test.js`, in Chromium: "needs no AbortSignal.any".
