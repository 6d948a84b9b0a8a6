# O21: `tally group remove` removed a group that releases still needed

**How it showed.** An independent tester of the operator's tools found two ways to it, with every node a process of its own.

- A new group was called off while two witnesses were down. `tally group list` said that it could be stopped, and `remove` succeeded. But offers of it had been logged. Once they were witnessed, 37 releases waited for ever for its closes, with the other group's saved uploads in them.
- `remove` was given while the ledger came back from a backup that was older than the group. It succeeded, and 39 of 114 releases never came.

**Cause.** The command took the drain from the directory, which was current, and the group's keys from the witnessed checkpoint that the ledger served, which was not. A drained group with no keys looked finished.

**Fix.** A group is finished only by a witnessed log that holds its drain, and only once it has no place in today's or tomorrow's lineup, for which it could be asked for another key.
Before `remove` acts, it has a nonce logged, follows the log as far as that, and judges again. So it has seen all that was logged when it began. `tally gateway retire` deletes keys by the same kind of reasoning, and now does the same.

**Tests.** In `commands`, `a_group_whose_keys_await_the_witnesses_is_not_taken_for_finished` and `a_group_is_not_removed_by_a_log_that_may_be_behind`. Both failed before the fix.
The tester's runs are `called-off`, `called-off-tokens` and `remove-after-restore` in `promises/changes.py`, and all three hold with the fix. The condition on the lineup closes a race that was found by reading, and has no test of its own.

**Cost.** Both commands add an entry to the log, and fail after 30 s while two witnesses are down or the ledger is being refilled.

## The attempt to break it

Another independent tester called off 16 new groups under load, just as they started, with and without tokens, and gave `remove` six times for each, while two witnesses, the ledger's leader, a follower or nothing was paused.
It succeeded at once for two groups, and refused the others until they had finished. Every saved upload was counted once.
