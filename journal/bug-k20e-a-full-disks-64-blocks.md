# K20e: on a full disk, 64 writes leave no room for a warning

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** After 64 single flushes on a full disk, `flush` threw, and later rows died with the app. No row was lost whose flush had returned.

**Cause.** Each write takes a block of the change log, and only a new file frees them.

**Fix.** Only in part: a description that changes nothing takes no block, where each launch took one.

**Test.** `k20e_` in `sdk`, and `known_issue_k20e_` in `phone`.

**Cost, and what is left.** The limit of 64 writes stands.
