# A disk that loses writes

## The problem
A build that never synced its log passed every test, because a kill leaves writes with the kernel. We had two partial
answers. One patched the aggregator's source and saw only the log's frames. The other was a preloaded library that only the
issuer's test used. Neither knew of renames.

## Options

| Option | Verdict |
|---|---|
| Preload a library into every role | A chip starts the aggregator with an empty environment, precisely to prevent this |
| A real ext4 on a loop device, shut down without a flush | It needs root. Also, one fsync commits ext4's whole journal, which would hide a missing sync of a folder. Not tried |
| A FUSE file system | It would see everything, `O_DSYNC` included, but needs a mount wherever the tests run. Not tried |
| **A seccomp filter that hands each sync to the test** | Chosen. It needs no privilege, survives `exec`, and leaves the binaries as they are |

Writes go to the real file system. At each sync the test copies that file, or that folder's names. Both earlier
mechanisms were deleted.

The old rig made syncs slow, and hoped that a cut would land between a receipt and its sync. One run in three missed at
first, and it took seven cuts. Now the disk hangs for a quarter of a second before the cut, so any early answer is certain
to be lost.

## What it found
- **A replica never synced the name of `data/`.** It made `data/ledger` or `data/aggregator` and synced only the inner name.
  A power cut of a new deployment could thus leave every replica empty. In the first run of the new tests the ledger
  came back "rolled back or forked". Ext4 would usually have hidden this.
- **`tally init` synced its keys but not their names.** We found this by looking for the same mistake elsewhere.

Both are mended in `1aac181`.

## Wrong guesses
- We expected one test of a whole cluster to be enough. But witnesses refill the ledger, fronts return blobs and peers
  rebuild a damaged replica, so one role's missing sync is easily hidden. The tests therefore also look at each role alone,
  and demand that a node at rest has nothing unsynced.
- The test that cuts the power before every sync first demanded that no cold start reports a possible loss. It failed
  for a cut inside the very first start. A start on empty disks always reports one, so there the test was wrong. Those
  cuts must now only leave a replica that finds no damage and serves.
