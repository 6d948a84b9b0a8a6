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

[G6d](g6d-two-ledgers-split-the-witnesses.md) has since been fixed with ballots, which replace the choice by majority that is described here.

Two ledgers that run at once with one key can still leave different entries with two witnesses each. No choice is safe then. Say that witnesses 1 and 2 keep *x*, and 3 and 4 keep *y*.
It may be that *x* was signed when 1, 2 and 3 kept it, and that 3 then lost its disk and was given *y*. It may as well be the other way round, and the witnesses' copies are the same in both
cases. So to sign either could make two different checkpoints of one size. Only somebody who knows that no witness has lost its disk can choose. Ballots, as in Paxos, would give
the witnesses an order to go by, but would let a copy be replaced before anything is signed. That was not tried.

## The attempt to break it

Two stalls were found, run and fixed: [G6e](g6e-a-backups-end-against-a-signed-entry.md), which this fix missed, and [G6f](g6f-a-lying-witness-kept-the-ledger-shut.md), which it caused.

With both fixed, 24 random histories were run, each of nine restores from any earlier backup or from nothing, with witnesses down or cut off from checkpoints. No two cosigned checkpoints of one size differed,
every acknowledged entry stayed, and each ledger went on once all witnesses were up. That driver was not kept.

By reading, one lying witness cannot have a signed entry dropped, even with no published checkpoint. Two honest witnesses keep such an entry, so one of any three objects, and among all four it at least ties.
The changed test of the split asserts all that it did.

The argument for G6d holds for the witnesses as they are, and does not show that no other protocol could do better. By reading, a witness that lies can cause the same stall after two restores, by siding with the one that keeps the losing entry.
