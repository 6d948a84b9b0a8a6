# G6e: a backup's unsigned end stopped the ledger, once another entry had been signed in its place

**How it showed.** The run `ledger-ends-1` of `promises/` made a backup of the ledger that ended with an entry which only one witness kept. An older backup was restored, and three witnesses cosigned
another entry in that place. Then the first backup was restored. The ledger said that the witnesses had "cosigned 41 entries that differ from the log's", and signed nothing more. Nothing was lost, but time and releases stopped.

**Cause.** [G6c](g6c-two-backups-split-the-witnesses.md) let an unsigned end give way to what the witnesses keep, but only once a quorum of them had cosigned nothing that the log lacks.
Until then the ledger looked only for entries that extend its whole log, unsigned end included, and no copy has those.

**Fix.** Both ways of taking entries back now start from the same place (`End`, in `ledger/src/refill.rs`): the last checkpoint that the ledger published, or that a witness shows of this log.
Entries that lead from there to a checkpoint which a witness has cosigned replace the end where it differs. A log that has published a checkpoint of another history still signs nothing.

**Test.** `f10_the_unsigned_end_of_a_backup_gives_way_to_the_entries_that_were_signed_in_its_place` in `ledger` failed without the fix, and passes with it.

**Cost.** A ledger that was rolled back reads its own unsigned end again from each copy. If it has published nothing since it last took entries back, and no witness shows a checkpoint that it holds, that is the whole log.

## The attempt to break it

The code was read as this fix left it, and no fault was found. A withdrawal in a dropped end stays in effect without being logged, as it does while the witnesses are down, and its command has failed.
`End` is unchanged by the fix of [G6d](g6d-two-ledgers-split-the-witnesses.md), after which the ten random histories described there were run against it. They restore backups whose unsigned ends are up to two pages long,
with witnesses down and one that forgets. Nothing forked, was lost or stalled. The test of this fix passes, with the change to its setting that G6d needed.
