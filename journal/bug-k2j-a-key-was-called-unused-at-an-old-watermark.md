# K2j: a key can be called unused without the watermark moving

**How it showed.** On the state machine, which shows only the missing wait. No short release was produced. A leader that could not commit wrote a key. A copy of its disk had that key logged, and the leader then wrote that news too.
A second copy inherited both entries, while the group itself went on without the key, and called its slots unused. That copy lacked none of the group's watermarks, and had read its key in the ledger.
So it began to count without logging a further watermark, and [K2e's fence](bug-k2e-a-late-close-left-uploads-out.md) would not have stopped the close.

**Cause.** The later start had to guess whether the earlier one lacked any of its keys. [K2f](bug-k2f-uncommitted-batches-hid-a-rollback.md) took a key that had been read in the ledger for one that was committed, but that reading can be uncommitted too.

**It is open.** `known_issue_k2j_a_copy_that_holds_a_key_which_the_group_calls_unused_reads_the_ledger_again` in `aggregator-host` shows it.

**The attempt.** `State::read_entry` moved the watermark whenever the group read a key of its own that it lacked. A later start then either lacks that watermark, and so logs a further one, or descends from that state,
and so [can never hold the key](bug-k2i-a-key-came-back-without-its-counts.md). That passed this test, and 40,000 seeds of [the model](what-a-watermark-promises.md).

But `f13_a_group_that_cannot_hear_that_it_is_shut_out_gives_up_nothing_of_the_later_copy` in `attacks` then found a whole hour reported lost, so it was taken out.
By reading, the copy that was shut out moved its watermark and logged it, and the later copy took that for a rollback.

**What is left to try.** The same, with `watermarks::log` logging the ten-minute watermark only once three witnesses hold it. The planted bug `stale-answers-let-a-close-through` would then need another test.
