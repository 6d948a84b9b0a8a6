# KD22: after years, a list of releases timed out

**Found** by an independent review. An hourly job's list took 77 s at 3.5 years, against the client's limit of 60 s. Every command that reads a release begins with that list.

**Cause.** One request looked up and verified every release that the name ever had.

**Fix.** The list comes in pages of 1,000, which the commands and the console follow. By the review's figure, a page takes under 3 s at any age. A longer limit would only have moved the day. Without `from`, a front still gives the whole list.

**Test.** `a_long_list_of_releases_comes_in_pages_that_have_each_release_once`. The years themselves were not played again.

**Cost.** One request for each 1,000 releases. The whole list takes as long as before, and every role still holds the whole log in memory (JN26).
