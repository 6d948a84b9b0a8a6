# RS20: no command could read a group's copy of the log

Found by an independent test of `0a02a54c`.

**How it showed.** Behind stock witnesses, the keepers and the ledger were restored, and the front restarted. The group had all 32 entries, and the ledger 22. `tally refill-ledger` changed nothing, and time stood still.

**Cause.** Entries are taken only up to a witnessed checkpoint. A stock witness shows none, and nobody asked the groups for theirs.

**Fix.** Aggregators of both cores give their last checkpoint, and the command takes the longest copy among them and the first front.

**Test.** `stock_witnesses::the_entries_come_back_from_a_group_though_the_front_has_restarted`, in `commands`.

**Cost.** None.

**What it does not cover.** A Raft replica's own checkpoint does not store that note. A group that restarts with no news of the log after its last checkpoint has the entries, and no proof of them.
