# K20e: on a full disk, 64 writes leave no room for a warning

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** After 64 single flushes on a full disk, `flush` threw, and later rows died with the app. No row was lost whose flush had returned.

**Cause.** Each write takes a block of the change log, and only a new file frees them.

**Fix.** Only in part: a description that changes nothing takes no block, where each launch took one.

**Test.** `k20e_` in `sdk`, and `known_issue_k20e_` in `phone`.

**Cost, and what is left.** The limit of 64 writes stands.

## The rest
Small writes now share a page. To add to a block in place could tear rows that were confirmed, so each call writes the whole page to another block, and that frees the one before.
A process that finds two versions of a page syncs the file before its first write, since the newer may be from one that was killed. The file is no larger, and still follows from no row.

**Test.** `k20e_` and `a_write_to_the_change_log_that_is_torn_` in `phone`. The first keeps 1,000 writes, and failed without the fix.

**Cost.** One more sync at a launch's first write. The log holds about 120 KiB of rows, which is one of [the store's limits](kd11-what-a-phone-cannot-keep.md).
