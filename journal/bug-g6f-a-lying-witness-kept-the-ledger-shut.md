# G6f: one lying witness could keep a restarted ledger shut

**How it showed.** A witness had the log's proposals of two different entries for one place, which no other witness kept. After a cold start it showed them in turn, and answered before the others.
The ledger dropped each for the other, again and again, and took no entries.

**Cause.** The ledger asked the witnesses again after each change to its log. That had to end while the log could only grow, but since [G6c](bug-g6c-two-backups-split-the-witnesses.md) it could also shrink.

**Fix.** A leader chooses among the witnesses' unsigned ends once. It still checks their checkpoints again afterwards.

**Test.** `f10_a_witness_that_keeps_changing_its_story_cannot_keep_a_restarted_ledger_shut` in `ledger`. Without the fix the ledger asked for an eighth story.

**Cost.** None.
