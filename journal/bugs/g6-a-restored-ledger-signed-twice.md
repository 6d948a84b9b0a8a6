# G6, K19: a restored ledger signed a second checkpoint of the same size

Found by the independent review of `998b8ca`.

**How it showed.** A round reached one witness, which was then away while the ledger started from a backup. The log's key signed other entries at the same size, and that
witness refused the log for good. Nobody had lied or forgotten.

**Cause.** The ledger signed first, and left the entries with each witness afterwards. So a signed checkpoint could exist that three witnesses had never heard of.

**Fix.** A round has two steps. The ledger leaves the entries with the witnesses under a *proposal*, which is a signature that cannot be read as a checkpoint. It signs the
checkpoint only once three of them keep those entries. A witness's copy only grows, and any two quorums share two witnesses, so no other entries of that size can get
so far, even if one witness forgets. That holds for a clone of the ledger too, and rests on nothing that the ledger remembers.

Entries that reached too few witnesses give way once the log says that it has signed for others. After a cold start the ledger asks three witnesses what they keep, and
takes back what it lacks. Where they differ it follows the majority, and on a tie it waits for the fourth. One dead witness does not stop a restart.

**Tests.** In `ledger`: `p4_a_restored_ledger_keeps_to_a_checkpoint_that_only_an_absent_witness_has` and
`p4_entries_that_reached_only_one_witness_were_never_signed_and_give_way_after_a_restore`. The planted bug is `signed-before-deposited`.

**Cost.** A round sends as many requests as before, but no witness cosigns until the third has synced its copy. A witness that keeps no entries, such as another
implementation's, can cosign but does not count among the three. Neither does a full one, so the limit on a copy rose from 1 GiB to 64 GiB. `/add-entries` and the witness's
`entries` file have new formats. Two ledgers that run at once with one key can split the witnesses two and two, and then neither signs anything.

## The attempt to break it

An independent review went through orders of restores, absent witnesses and one forgetful witness by reading, and found no way to two checkpoints of one size.
It found two ways to stall, and ran both. A refilled ledger could need the fourth witness, which is
[G6b](g6b-a-refilled-ledger-needed-all-four-witnesses.md). Two backups that are restored in turn can split the witnesses two and two, which is
[G6c](g6c-two-backups-split-the-witnesses.md). Nothing is signed then, and emptying one witness's copy ends it
(`p4_nothing_is_signed_while_the_witnesses_are_split_and_one_emptied_copy_ends_that`). The ledger cannot do that by itself, since a split looks the same as a
signed history of which one witness has lost its copy. The fix of [G6d](g6d-two-ledgers-split-the-witnesses.md) has since ended that stall, and replaced its test.

With G6b mended, seeds 1 to 160 of the simulator passed. So did the tour of `outside/`, and its seeds 8 and 44, which empty the ledger's disks and restore old
ones.
