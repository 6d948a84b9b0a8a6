# G6h: two votes that outlive their entries stop the ledger

It came with the fix of [G6d](g6d-two-ledgers-split-the-witnesses.md).

**How it showed.** One witness has voted for an unsigned end. A restored ledger replaces that end, and dies before its last page. The same happens at a second witness, and then a backup with neither end is restored.
The ledger signed nothing, and said that two witnesses "voted for entries that the log lacks". One such witness was enough while another was down. The log did not fork, and nothing acknowledged was lost.

**Cause.** A witness cut off its old entries at the first page that differed, but had to keep its old vote until the last. The ledger cannot tell that such a vote was never chosen, and nobody had its entries.
A power cut at the witness, between the cut and the write, had the same effect.

**Fix.** The file `entries` is now only appended to, or replaced whole. Pages that differ from it go to a second copy, `entries.draft`. When the draft has a whole proposal, it is synced and renamed.
Its last seal is the new vote, so the entries and the vote change in one step. A restart forgets the draft, and the ledger sends its pages again.

The rules for promises and votes, the ledger and the formats are unchanged, so the argument for P4 is too. Cosigned entries still never give way, even to a draft that was begun before they were cosigned.

**Tests.**
- In `ledger`'s `cluster`, `f10_the_ledger_goes_on_by_itself_after_two_replacements_of_entries_were_cut_short` was the known issue's test. It failed without the fix and passes with it.
- `ballots/model.rs` plays 300 more histories, in which a rename is atomic, and demands after every step that the witness gives the entries of its vote. The old histories still tear even a renamed file, and still show no fork.
- In `witness`, `the_entries_of_a_vote_stay_until_all_those_of_the_next_have_come` and `a_draft_does_not_replace_entries_that_were_cosigned_after_it_was_begun`.

Three tests changed. The witness's test of votes restarts it between two pages of a replacement, so it now demands the old vote until both are sent again.
The fuzz target `entries` lets a page that is no vote be in the draft. The test of the operator's remedy now empties two witnesses' `entries` to reach the stall, which only such damage can still cause.

**Cost.** To replace an unsigned end, a witness copies all the entries before it, and needs the disk and the memory for a second copy. That was not measured. It happens only after a ledger is restored, or when two run at once.

## The attempt to break it

It found two faults on a failing disk, which are fixed: [G6i](g6i-a-draft-and-a-failing-disk.md). It found no fork, and no lost entry.

**Run.** The new test `a_power_cut_at_any_step_of_a_replacement_leaves_a_vote_with_its_entries` opens every state that a power cut can leave before a sync, and passed at once.
Failed syncs of the draft, of `ballot` and of the folder. All of `ledger`'s `cluster`, and `witness`'s `network`. Fifteen of the accidents and seven of the attacks, chosen for the witnesses' part in them, and the fuzz target `witness-entries`.

**Only read.** The ledger's resending of pages after a restart or a timeout, a draft that is shorter than what was cosigned, and a stale draft's file that is used again. No disk was really filled.

**The changed tests.** The test of votes is as strict: it still demands that no vote is shown before all its entries are kept. The fuzz target still demands that a whole proposal is in `entries`, and nothing rests on other pages. But 100,000 inputs never reached its check of a draft, since its seeds differed only within the cosigned entries. A new seed does.
The test of the operator's remedy ignored whether the ledger had stalled, so it could have passed without needing the remedy. It now demands the stall.
