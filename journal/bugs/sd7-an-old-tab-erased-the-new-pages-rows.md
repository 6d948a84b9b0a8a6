# SD7: a tab from before the site's update erased the new page's rows

**Found by** an independent test of `7b0cf15e`.

**How it showed.** A new tab recorded three rows of a new table. An old tab made the check-in, declined their job, and erased them, with no report.

**The cause.** Each tab opened the shared phone with its own schema, so an old tab looked like an app that had been rolled back.

**The fix.** The newest schema's text is stored, and every tab counts by it (`web/schemas.rs`). An old tab's own rows are marked as its schema's, and so is the upload's `schema_size`. If an old tab begins a task when no newer row is waiting, the phone goes back to that tab's schema, since the site may have taken its update back.

**The cost.** One more stored file. An old tab writes the whole state for each batch of rows, in a fixed time.

**The test.** `tools/browser/sdk-days.test.js`, in Chromium against a cluster: "from before the site's update".

**What else was considered.** Leaving the check-in to a newer tab fails once that tab is closed. Keeping the newest schema for good would have every browser answer a job whose table no page records any more.
