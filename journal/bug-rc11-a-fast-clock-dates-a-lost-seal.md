# RC11: one proposer's fast clock makes a lost seal take hours that have not begun

Found by an independent test of `0a02a54c`. **It is open**, and no fix was tried. `known_issue_rc11` shows it.

**Kind:** loss of acknowledged uploads. **Takes:** a triple that loses its disks in a power cut, and a fast clock on one proposer as it returns. Nodes only.

**Seen.** After a power cut the three nodes start on empty disks, and ledger-1's clock is 8 hours fast, as from a wrong time zone. The clock is set right 15 s later. Uploads are then told `saved` 2, 4, 6 and 8 hours afterwards, with every machine healthy and `tally status` exiting 0. **All four releases answer `410 lost`**: 40 of 40 uploads. Hour 10 is counted. By the code, a clock that is further ahead takes everything until tomorrow ends.

**Promise:** B1, since no fault follows those receipts; D9 ("a rollback costs only begun slots"); `docs/segments.md`, by which a lost seal reaches only slots that begin "within ten minutes". `docs/operations.md` (Clocks) lists no such cost of a wrong clock on the ledger's machines. JN17 concerns those ten minutes only.

**Cause.** The proposer that receives a record dates its round by **its own clock**, bounded only by the last key's end (`services/ledger/src/segments.rs:122`, `present`). It need not be the leader. `seal_at` loses every slot up to `present + 1` (`lib/segment/src/replay.rs`). And nodes go on giving `saved` for slots that the log already dooms: `save` in `services/node/src/intake.rs` checks only the segment's first slot.

**Repeated:** 2 of 2. **Control:** the same loss of disks with a right clock gives 50 of 50.

**Fix to try.** Date a lost seal by a witnessed time that is newer than the record, and not by one machine's clock. Give no `saved` for a slot within a `Seal::Lost`, and fail `tally status` while the present slot is in one (as for KD6).
