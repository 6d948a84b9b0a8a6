# G6h: two votes that outlive their entries stop the ledger

This bug is open. It came with the fix of [G6d](bug-g6d-two-ledgers-split-the-witnesses.md).

**How it shows.** One witness has voted for an unsigned end. A restored ledger replaces that end, and dies before its last page. The same happens at a second witness, and then a backup with neither end is restored.
The ledger signs nothing, and says that two witnesses "voted for entries that the log lacks". One such witness is enough while another is down. The log does not fork, and nothing acknowledged is lost.

**Cause.** A witness cuts off its old entries at the first page that differs, but must keep its old vote until the last. The ledger cannot tell that such a vote was never chosen, and nobody has its entries.
An end of two entries is enough, if a page ends between them. A power cut at the witness, between the cut and the write, has the same effect.

**What a fix would take.** The witness would have to keep and serve the entries of its vote until it has a higher one, beside those that are to replace them. That is a new file format, and was not tried for lack of time.
Dropping the vote with its entries would be wrong, because it may be the only honest witness's record that a prefix of them was signed.

**Tests.** In `ledger`'s `cluster`, `known_issue_g6h_the_ledger_goes_on_by_itself_when_two_votes_have_outlived_their_entries` sends real witnesses what the three ledgers would have sent, and is expected to fail.
`f10_when_two_votes_have_outlived_their_entries_the_ledger_goes_on_once_one_is_removed` checks the operator's remedy.
