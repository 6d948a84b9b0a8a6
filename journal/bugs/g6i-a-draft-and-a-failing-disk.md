# G6i: a disk that failed during a replacement left a witness's vote without its entries, or its disk full

Both faults came with the fix of [G6h](g6h-votes-that-outlive-their-entries.md), and were found by attacking it.

**How it showed.**
- A witness renames its draft, and the sync of the folder fails. It then showed a restored ledger its old vote beside the new entries, which is the state that stalled the ledger in G6h.
- A write to the draft or to `ballot` fails, as on a full disk. The draft's file stayed, even after a restart, though it may be what filled the disk. Only a vote removed it, and a vote needs a write.

**Cause.** The entries changed in memory before the sync, and the vote only after it. The draft was removed only if the copy itself failed.

**Fix.** The entries and the vote change together, and the witness answers no promise or page of a proposal until the folder has been synced. Any failure of the disk removes the draft.

**Tests.** In `witness`, `a_vote_follows_its_entries_though_the_sync_of_their_new_name_fails` and `a_write_that_fails_frees_the_room_that_a_draft_took` failed without the fix and pass with it. Failed syncs stand in for the full disk.

**Cost.** After a failed write, the ledger sends the draft's pages again.

## The attempt to break it

Nothing was found.

**Run.** 300 random walks sent eight ballots each in pages, with failed syncs of files or of folders, restarts and power cuts. They made 5,810 votes and 2,100 failures.
After every step the witness held the entries of its vote, and had forgotten no vote that it had shown. No failure left a draft.

**Only read.** A sync of the folder that fails and then succeeds is believed, as it is after a restart. A failed write of the issuer's register does not free the draft, which then stays until the ledger's next write.
