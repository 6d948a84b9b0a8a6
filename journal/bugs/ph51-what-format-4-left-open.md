# PH51 to PH53: what format 4 left open

**Found by.** An independent test of the fixes for K20e and PH30, before they were released.

**How it showed.** One zeroed block lost 12 warnings of 20 in silence, where `63cddcec` lost one (PH51). Two named accounts sent the issuer one request (PH52). An app that was rolled back opened its file, and missed five warnings (PH53).

**Cause.** Both copies of a page are in one block, and the parity does not cover the change log. A request that got no token is kept, whoever signs in next. And pages were logged in a file of an earlier format.

**Fix.** Opening a file of an earlier format replaces it, so an earlier version refuses it. We first knew such a file by its missing tail, but format 3 has one, so its number decides. PH52 has had no attempt, for lack of time.

For PH51, each call writes its page and then a spare of it in another block. Pages fill the log from its start and spares from its end, and when they meet the file is replaced. If the disk is full, pages take the spares' blocks, so K20e stays fixed. The format is the same, since a reader already took the longest version of each page.

**Test.** `ph51_` and `ph53_` in `phone`. The first zeroes each written block of the log in turn.

**Cost, and what is left.** One write at the first launch after the update. If the disk is full then, pages still go into the old file. For PH52, a request could be drawn anew when the account changes, but the first account's secret must be kept, since its token may have been signed.

With spares, a call writes and syncs two blocks where it wrote one, and the file is replaced after 31 pages, not 64. We did not time it, and both writes must fit in the 400 ms that a task waits for the writer. Past 31 pages on a full disk, each call first tries to replace the file, and pages go without spares, so one damaged block can still lose a page in silence. So can a page whose spare's write failed or was cut short.

## Parity in place of spares
The spares are gone. Each call writes its page, and then the exclusive or of all the pages to the log's last block. So 62 pages are protected where 31 were, and a full disk is no longer a case of its own.
A reader takes what the parity has beyond the pages that it found, and believes it only if it passes a page's checksum, so a parity that is torn or out of date does no harm. A page that only the parity gave is written to a free block before the parity is next changed.

**Test.** `ph51_on_a_full_disk_` in `phone` zeroes each block in turn as the log fills. It found 114 warnings of 115 with spares.

**Cost.** The log has 63 blocks for pages, not 64. After a power cut between a call's two writes, the log is unprotected until the next call. PH52 is [fixed apart](../a-hint-in-place-of-trials.md).

**Timed.** 1,500 warnings were each recorded and flushed through the Python SDK, on ext4, on 32 cores with a load of 115. With parity that took 5.1 ms at the median, 16 ms at the 99th percentile and 25 ms at most. With spares it took 4.0, 12 and 27 ms. A task waits 400 ms. No phone's flash was timed.
