# RC11: one proposer's fast clock makes a lost seal take hours that have not begun

Found by an independent test of `0a02a54c`.

**Kind:** loss of acknowledged uploads. **Takes:** a triple that loses its disks in a power cut, and a fast clock on one proposer as it returns. Nodes only.

**Seen.** After a power cut the three nodes start on empty disks, and ledger-1's clock is 8 hours fast, as from a wrong time zone. The clock is set right 15 s later. Uploads are then told `saved` 2, 4, 6 and 8 hours afterwards, with every machine healthy and `tally status` exiting 0. **All four releases answer `410 lost`**: 40 of 40 uploads. Hour 10 is counted. By the code, a clock that is further ahead takes everything until tomorrow ends.

**Promise:** B1, since no fault follows those receipts; D9 ("a rollback costs only begun slots"); `docs/segments.md`, by which a lost seal reaches only slots that begin "within ten minutes". `docs/operations.md` (Clocks) lists no such cost of a wrong clock on the ledger's machines. JN17 concerns those ten minutes only.

**Cause.** The proposer that receives a record dates its round by **its own clock**, bounded only by the last key's end (`services/ledger/src/segments.rs:122`, `present`). It need not be the leader. `seal_at` loses every slot up to `present + 1` (`lib/segment/src/replay.rs`). And nodes go on giving `saved` for slots that the log already dooms: `save` in `services/node/src/intake.rs` checks only the segment's first slot.

**Repeated:** 2 of 2. **Control:** the same loss of disks with a right clock gives 50 of 50.

## JN17: a slow seal did the same with right clocks
A seal that waits for a dead store is logged only when the operator declares that store lost. It then took every hour until that moment.

## The fix
| How to date a lost seal | Verdict |
|---|---|
| By the lesser of the clock and witnessed time | After a restore both can be too early, and a release would be short |
| By a nonce that the receiving proposer has witnessed first | It cannot know that a seal is lost, since a mark may reach the holder first |
| By a new record for the fence | Earlier nodes stop at a record that they cannot read |
| **By the holder's witnessed time, once it has published a checkpoint itself** | Chosen. Phones seal by no later time, and no replay changes |

The holder also notes when a segment can have committed its last batch. If a later segment names other keepers' processes, and has a mark, those came after the first one's. The loss then ends at that segment's `Open`.
An `Open` alone would not do, since it may have been delayed. Nor do two other processes out of four, as a first draft had it: one of them need not have voted.

Nodes close lost slots at once, so phones seal nothing for them, and give no `saved` in them.

**Tests.** `losses::rc11_*` and `jn17_*` in `nodes`. All three failed before the fix.

**Cost.** A new holder logs no record until its first checkpoint. The hour in which the disks were lost still goes whole, with what is saved in it before the seal, and so does the next if it begins within ten minutes.
If only two keepers have restarted, a slow seal is still dated by when it is logged. It is slow then only while a third keeper is silent.

**What is left (ND52).** An independent test of this fix sealed one upload for ten hours ahead. Its segment then ends at that slot, so every count until then needs its lost batches, and those hours were lost too. That is older than this fix. Nodes would have to refuse slots that have not begun. That was not tried.
