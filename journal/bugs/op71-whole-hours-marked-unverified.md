# OP71: whole hours were marked `unverified`

**Found by** an independent test of `ae1dd5fa`, after restarts of the keepers alone, and by earlier tests of the mark, after every restart of `tally up`.

## After restarts of keepers
**Cause.** On nodes, a seal that rests on stores alone is marked unless its sealer wrote the segment. The sealer knew that only by having committed a batch. Fronts prefer one node, so the other two have usually committed none.
They also paused for up to a minute before they named the new keepers, which left time for three to restart.

**Fix.** A writer vouches for any seal from where it began. It opens its next segment at once when two named keepers have restarted.

**Test.** `receipts::an_idle_writer_vouches_*` in `nodes`, which failed before. **Cost.** A few more segments in a rolling restart.

## After a clean restart of everything: no fix is possible
Stop `tally up` cleanly, and take a snapshot of the volume. In one history it is then started. In the other it is started, saves uploads, is stopped, is put back to the snapshot, and is started.
At that last start every byte is the same in both, and no process has lived through it. The second history's release is short, and must not be so in silence. So the first has the mark too.

| Option | Why not |
|---|---|
| Log a clean stop, and mark only if a later start shows in the log | Backups are best taken after a clean stop. With the witnesses on the same disk, the later start is restored away |
| Also compare inodes and times | It misses a snapshot, which the mark catches today |
| Close the open hours before stopping | Phones would be refused for the rest of the hour, and the hours that begin before the next start are still in doubt |

The mark says that nothing can show the hour to be whole, and that is true. To avoid it, restart one machine at a time.
