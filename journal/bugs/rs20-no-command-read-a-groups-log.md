# RS20: no command could read a group's copy of the log

Found by an independent test of `0a02a54c`.

**How it showed.** Behind stock witnesses, the keepers and the ledger were restored, and the front restarted. The group had all 32 entries, and the ledger 22. `tally refill-ledger` changed nothing, and time stood still.

**Cause.** Entries are taken only up to a witnessed checkpoint. A stock witness shows none, and nobody asked the groups for theirs.

**Fix.** Aggregators of both cores give their last checkpoint, and the command takes the longest copy among them and the first front.

**Test.** `stock_witnesses::the_entries_come_back_from_a_group_though_the_front_has_restarted`, in `commands`.

**Cost.** None.

**What it left at first.** A Raft replica's own checkpoint did not store that note. So a group that restarted with no news of the log had the entries, and no proof of them. The note now follows the outline, where earlier releases pass over it. The test is `rs20_*`, in `aggregator-host`.
