# H1h: the console did not show that a job goes by a smaller fleet

**How it showed.** A job with `fleet_since` is not marked for phones that were lost before that day. Its pages did not say so, and its releases shared a chart with those of an earlier job of its name that had no such option.

**Cause.** [H1f](h1f-a-new-name-hid-an-outage.md) added the option to the command line's description of a job, and not to the console's.

**Fix.** The sentence that gives a job's question, on every page that has it, now names the day. Jobs that differ in `fleet_since` do not share a chart.

**Test.** "a job that goes by a smaller fleet says so, and shares no chart with one that does not", in `tools/browser/large.test.js`. Without the fix, it failed on the missing sentence.

**Cost.** Replacing a job to give it `fleet_since` starts its chart afresh. The CSV still has both.

## The attempt to break it

A front could add `fleet_since` to a job as it logged it, and so end marks that the engineer wanted. That is [U5c](u5c-a-front-logged-another-job.md). The console's change was only read.
