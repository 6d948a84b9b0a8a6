# R2b: a cold start waited for ever, if the machine with the best log could not dial

**How it showed.** The power fails while only the leader has its last entry, and afterwards that machine answers calls but cannot dial. The two healthy replicas saved nothing until an operator acted.

**Cause.** Only the machine with the most advanced log could found a generation, and it must dial its peers to be elected. It cannot be passed over, since it may hold the only good copy of a commit.
This is not [V8](v8-one-replica-does-not-return.md), because the log can be read.

**Fix.** Once everyone has promised, the coordinator copies that log over a connection of its own, and wins in its place (`replica/src/net/copy.rs`). It is sent a checkpoint first if the winner has purged what it lacks.
If the copy fails, the coordinator adds no entry of its own, says why, and pauses for 2 s so that another machine can try.

**Why it is safe.** The cold start waits for the same machines as before, and begins from the same log.
- The copy starts only after a moment at which all were stopped at their reported logs. So the winner's log holds every commit.
- The coordinator writes only while it holds its own promise, and stores entries as a follower does: it keeps those that it has, and drops only those that conflict. Wherever the copy breaks off, it has lost nothing committed.
- It founds the generation only if its log then ends where the winner's does. Logs that end alike are the same log.
- A disk that holds commits which the winner lacks never copies. It is set aside as before, and the loss is reported.

**Tests.** In `replica`'s `group`: `a_cold_start_goes_on_although_the_machine_with_the_best_log_cannot_dial`, which was the known issue's test, and the two `_is_copied_from_a_machine_that_cannot_dial`, in which no other disk has the acknowledged notes.
All three failed without the fix. In `model`, `a_copy_of_the_winners_log_loses_nothing_wherever_it_breaks_off` searches three machines exhaustively, and the two `hung_disks_and_copied_logs_` tests walk three and five.
The simulator has a new round, `sick-at-a-restart`, and `sick-minority` no longer excuses a group whose sick machine cannot dial. [R4b](r4b-a-restart-beside-a-hung-disk.md) lists the longer runs.

`a_cold_start_waits_and_adds_nothing_while_the_machine_with_the_best_log_cannot_dial` demanded the wait, and had to go. Its story, its check that nothing is lost and its bound on cold starts are now in `the_only_good_log_is_copied_`.
`a_cold_start_waits_and_adds_nothing_while_nobody_can_copy_the_best_log` demands the same wait where the copy fails.

**Cost.** The group saves nothing while the copy lasts, which is as long as a refill if a checkpoint is needed. The peers' protocol has a new kind of connection, and a checkpoint's first message is now two.

## The attempt to break it

It found no fault. [R4b](r4b-a-restart-beside-a-hung-disk.md#the-attempt-to-break-it) lists the runs, which struck in the middle of copies of logs and of checkpoints.

**Read.** The four claims above match `net/copy.rs`, `Node::copy_log` and the store. A copied checkpoint is durable before the log gives way to it, and a restart between the two is mended as after a leader's transfer.
An empty disk that has copied everything still counts as empty until it holds its own admission.

**The replaced test.** Its two successors are together as strict about safety. Each keeps its story, its check that nothing is lost and its bound on cold starts, and one keeps its wait.
With `reaches_a_majority` made to answer yes always, as the planted bug `winner-that-cannot-dial` does, `the_only_good_log_is_copied_from_a_machine_that_cannot_dial` fails. The change to `sick-minority` only removes an excuse.
