# K2f: batches that were never committed could hide a rollback

**How it showed.** On real processes, a leader was cut off from its peers and sent twenty batches, which it wrote and could not commit. The other two elected a leader and saved one upload.
Then those two went back to older disks, and the group started again. The hour was released with one of its two acknowledged uploads, and no mark.

**Cause.** A watermark was a generation and a count of batches, which names a history only if the generation has just one. A cold start must keep the best log's last entries, since nobody can know that they were never committed.
Here those entries took the count past the one that the witnesses held, so the group believed that it lacked nothing. It takes a rollback of most disks, and fewer batches since the change of leader than the old leader had left over.

**Fix.** The count leaps by 2^32 for each change of leader, when it next moves (`state/history.rs`). The state learns of those changes in the log's order, by `StateMachine::leader_changed`.
And a leader takes no command until its own first entry is committed (`Member::commit`).

So the commands that a log holds and that were never committed are all one leader's, whose election is in the true history too. Whatever was committed in their place follows a later election, and has a higher watermark.
Without the second rule, two rival leaders could each have written commands after the same number of elections. Elections that were never committed have no commands after them, and so move nothing.

Such entries can also hold a key that the earlier generation lacks, which [K2e's fix](k2e-a-late-close-left-uploads-out.md) had ruled out. A start that inherits a key which it has not read in the ledger now logs the further watermark too. That case was found by reading, and no short release was produced that way.

**Tests.** `f13_batches_that_were_never_committed_do_not_hide_a_rollback` in `attacks` failed without the fix, and passes with it. The planted bug is `uncommitted-batches-hide-a-rollback`.
The parts have tests of their own: `f13_batches_and_elections_that_were_never_committed_cover_nothing_of_the_next_leader` and `f13_a_copy_that_inherited_an_unlogged_key_counts_nothing_until_it_has_read_the_ledger_again` in `aggregator-host`,
and `a_leader_takes_no_command_until_its_first_entry_is_committed` in `replica`'s `group`.
The planted bug was applied by hand and caught, and the test in `replica` failed with the second rule taken out. The two tests in `aggregator-host` pass, and were not run without the fix.

**Cost.** After an election, commands wait for one more commit, and for up to 20 ms until they are tried again. That was not timed. Snapshots of the aggregators change their format.
A watermark in the ledger now also shows how often its group has changed leader.

**Other runs.** With this fix and K2g's, `replica`'s `group` passed, as did the tests of rollbacks, slots and keys in `accidents`, and of clones, builds and watermarks in `attacks`.
So did 12 new seeds of the simulator's deployment with `lost-majority`, and 41 of its replicas.

## The attempt to break it

The leap held. [A model](../retired/what-a-watermark-promises.md) of rival histories passed 15,000 seeds, and fails at its first without the leap. That page also has the argument. No existing test's expectation was changed by the fix.

Harm was looked for only by reading, and none was found. A checkpoint keeps both the leaps that are due and the last leader, so a replica that restores one counts as its peers do. The count overflows only after 2^32 elections in one generation.
openraft checks the expected leader as it appends, so a leader that is elected again cannot use its earlier term's commit. A leader that cannot commit its first entry is still found stuck, and could have answered no command before.
Nothing in the rule depends on the size of the group. The time of a failover was not measured.

The sentence about inherited keys was not enough: see [K2j](k2j-a-key-was-called-unused-at-an-old-watermark.md). Entries that were never committed also led to [K2h](k2h-one-mark-for-two-histories.md) and [K2i](k2i-a-key-came-back-without-its-counts.md).
