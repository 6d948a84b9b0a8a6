# G6c: two backups that were restored in turn split the witnesses

**How it showed.** A backup ended with an entry that only one witness kept. An older backup was restored, and left another entry with two witnesses. Then the first backup was
restored, and gave its entry to the fourth witness. Neither entry could reach three, so nothing more was signed.

**Cause.** After a cold start the ledger took back only what extended its own log. It ignored entries that differed from its own end, although that end had never been signed
and fewer witnesses kept it. So it made the split itself.

**Fix.** After a cold start the ledger compares the witnesses' copies from the last checkpoint that it published or that a witness shows. It follows the entries that most of them keep,
and drops its own end where that differs. Nobody was told of the dropped entries, since an append is answered only once it is witnessed. If a witness keeps the ledger's own
entry and is outvoted, the ledger waits for the fourth, without whom nothing could be signed anyway. In a tie it keeps its own.

P4 does not rest on this choice. A witness's copy still only grows, and nothing is signed before three keep it. The witnesses are unchanged.

**Tests.** `f10_the_unsigned_end_of_a_backup_gives_way_to_the_entries_that_more_witnesses_keep` in `ledger`. `p4_nothing_is_signed_while_the_witnesses_are_split_and_one_emptied_copy_ends_that`
asserts what it did, but now makes its split by copying one witness's entries to another.

**Cost.** The ledger has one more command. After a cold start it reads the unsigned end of each witness's copy, even where that is its own.

## What is left: G6d

Two ledgers that run at once with one key can still leave different entries with two witnesses each. No choice is safe then. Say that witnesses 1 and 2 keep *x*, and 3 and 4 keep *y*.
It may be that *x* was signed when 1, 2 and 3 kept it, and that 3 then lost its disk and was given *y*. It may as well be the other way round, and the witnesses' copies are the same in both
cases. So to sign either could make two different checkpoints of one size. Only somebody who knows that no witness has lost its disk can choose. Ballots, as in Paxos, would give
the witnesses an order to go by, but would let a copy be replaced before anything is signed. That was not tried.
