# G6f: one lying witness could keep a restarted ledger shut

**How it showed.** A witness had the log's proposals of two different entries for one place, which no other witness kept. After a cold start it showed them in turn, and answered before the others.
The ledger dropped each for the other, again and again, and took no entries.

**Cause.** The ledger asked the witnesses again after each change to its log. That had to end while the log could only grow, but since [G6c](g6c-two-backups-split-the-witnesses.md) it could also shrink.

**Fix.** A leader chooses among the witnesses' unsigned ends once. It still checks their checkpoints again afterwards.

**Test.** `f10_a_witness_that_keeps_changing_its_story_cannot_keep_a_restarted_ledger_shut` in `ledger`. Without the fix the ledger asked for an eighth story.

**Cost.** None.

## The attempt to break it

By reading, the fix ended the loop, but its one choice could follow the liar and split the witnesses, which was [G6d](g6d-two-ledgers-split-the-witnesses.md). That fix replaced this one.
A leader now gives up entries that it has taken only for those of a higher ballot, and a liar can show only ballots that the log has signed.
The test was run with a liar that shows two votes in turn, both higher than any honest witness's, and it passes with the same limit on stories.
