# PH51 to PH53: what format 4 left open

**Found by.** An independent test of the fixes for K20e and PH30, before they were released.

**How it showed.** One zeroed block lost 12 warnings of 20 in silence, where `63cddcec` lost one (PH51). Two named accounts sent the issuer one request (PH52). An app that was rolled back opened its file, and missed five warnings (PH53).

**Cause.** Both copies of a page are in one block, and the parity does not cover the change log. A request that got no token is kept, whoever signs in next. And pages were logged in a file of an earlier format.

**Fix.** Opening a file of an earlier format replaces it, so an earlier version refuses it. We first knew such a file by its missing tail, but format 3 has one, so its number decides. PH51 and PH52 have had no attempt, for lack of time.

**Test.** `ph53_`, `known_issue_ph51_` and `known_issue_ph52_` in `phone`.

**Cost, and what is left.** One write at the first launch after the update. If the disk is full then, pages still go into the old file. For PH51, a page's second copy could go in another block. For PH52, a request could be drawn anew when the account changes, but the first account's secret must be kept, since its token may have been signed.
