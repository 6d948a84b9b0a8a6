# RC10: late retries for a far triple get no verdict while over 64 pages are in use

Found by an independent test of `0a02a54c`.

**Kind:** no answer. **Takes:** no fault: triples 80 ms apart, and late retries for over 64 pairs of shard and hour. Nodes only.

**Seen.** There are three triples, and 42 closed hours. One saved upload of each shard and hour is sent again, ten times round. The 42 of the near triple are told `saved`. The other 84 get no verdict in any round. `tally status` exits 0.

**The order matters.** The script retries in a fixed order, which is the cache's worst case. In a random order (`RC10.py shuffled`) this small set drained in five rounds. A fleet of 40 million has over 1,200 pages for two days, and new late retries keep coming, so I expect few hits there. That was not run.

**Promise:** D47 ("after its close, a retry is `saved` if counted and otherwise `refused`"). A phone that gets no verdict gives its upload up when the key expires, so uncounted events are not carried (D48).

**Cause.** A lookup gets 50 ms (`services/node/src/intake.rs:35,197`), which is less than the round trip to the triple that has the page. The code relies on the retry finding the page cached, but the cache holds the last 64 (`counter.rs`, `pages`). The front sends every shard's uploads to its first node, and asks no other after a `Retry` (`services/front/src/dispatch/nodes.rs`).

**Repeated:** 2 of 2. **Control:** with no distance, all 126 get their verdict.

**Fix.** A lookup that outlasts its round leaves its answer, by the upload's digest, and the retry finds that. A larger cache of pages would only move the limit. To wait for the lookup would hold up the round's other receipts.

**Test.** `rc10_` in `node`, in which every lookup is too slow.

**Cost.** Up to about 50 MB in each node. The first late attempt may still be told to retry.
