# R4b: a restart just as another machine's disk began to hang stopped the group

**How it showed.** One machine's syncs stop returning, and another replica restarts before the first has been removed. Or the hang begins inside a cold start. The two healthy replicas saved nothing until an operator acted.

**Cause.** The hung machine was still a member, so the cold start had to wait for it. It had withdrawn and answered nobody, and it could not have synced a promise.

**Fix.** It is still awaited, and no timeout excuses it. But its process runs, and its memory holds every entry that it ever acknowledged.
- A machine that has withdrawn now answers a cold start that cannot do without it. It stops its Raft id for good, and reports its log without waiting for the disk. It gets no vote in the new generation, and joins when its disk returns.
- If its log is the best, the coordinator [copies it](r2b-the-best-log-could-not-dial.md).
- A promise, a join or a beginning that is waiting for the disk is given up when the machine withdraws. Its new id never runs.
- Before a leader drops a voter, a majority of those that stay must write to their disks. Otherwise a restart that took over 3 s would put a removal in the log that the hung disk could never commit, and the rule below would make the group wait.

## Why it is safe
A cold start hears from the same machines as before. It waits for fewer *durable* promises, and that is what needs a proof. A promise does three things.

1. **It stops the old id.** No id is ever resumed, so this needs no disk. The coordinator checks on a new connection, after every promise, that the hung machine still holds its own.
2. **It reports every entry that the id acknowledged.** An entry is in memory before it is synced, so the report from memory has them all. The best log therefore holds every commit, as before.
3. **It tells later cold starts** that this generation may have begun, and with whom. The hung disk may never learn this. So the cold start goes on only if a majority of all the group's machines have promised durably,
   and each of them is in the newest membership that is known to be committed and in every later one that any report holds (`keepers`, in `cold_start.rs`). All who may be members have reported, so the true last committed membership is one of those.
   The generation was thus promised by a majority of all machines, every one of which is in the last committed membership. That is the invariant, word for word.

## What is left, and why the group cannot fix it alone
C is dropped, so the members are A and B. A's disk hangs, and C returns. B and C are healthy, and must still wait. Compare two stories, in each of which at most one disk is bad.

- B and C go on, and acknowledge an upload. A's disk takes no write, so it cannot learn of this. The power fails, B's disk is put back to a copy from before C returned, and A and B start while C is slow to.
- C never returned. The power fails, and A and B start.

A and B have the same disks in both. In the second story they start without an operator, which is what dropping a dead machine is for (F8). So they start in the first too, and lose the upload.
A rule that lets B and C go on must therefore make A and B wait for a dead C after every restart, which is the same stop in a far commoner case. This part stays in the README as R4b, with the test
`known_issue_r4b_a_machine_that_was_removed_returns_while_the_disk_of_another_hangs`. In `model`, `an_entry_is_lost_if_a_machine_that_was_removed_stands_in_for_a_hung_disk` plays the first story.

### A record outside the group
Aggregators now keep [a register](k2-a-rollback-went-unseen.md) at the witnesses, which could tell the two stories apart. This was reasoned through, and not built.

**As it stands, the register does not make the fix safe.** It is read only after a generation has been founded, through that generation's own log. In the first story A and B would start, find a watermark that they lack, and report those hours lost.
C would then return, find that the group went on without its entries, and set its disk aside. So one bad disk would lose acknowledged uploads, which P1 forbids, where today the group waits and loses nothing.

**To be safe it would have to be part of the cold start.** B and C would record their generation at three witnesses before they committed anything. Every cold start that does without a machine would first read three witnesses,
and wait for all machines if they named a generation that no report holds. That may well be sound, but it is not simple.

- A and B cannot know that they are in the second story, so they too must ask. Every restart beside a dead machine (F8) would wait for three witnesses before Raft had even formed, and after a real rollback it would wait for that machine as well.
- The same code runs the ledger, which has no register, and which acknowledges blobs and changes to its directory without asking any witness.
- The invariant would rest on the witnesses' disks too. Reading the record races with writing it, so it needs a fence of its own, and the model and the walks would have to cover all that before anyone could trust it.

What is left loses nothing, `tally status` names the disk, and one command ends the wait. A mistake in the new rule would lose data. So it stays open.

If the hung machine's process has itself restarted, or what only it holds cannot be read, then nobody can know what it acknowledged. That is [V8](v8-one-replica-does-not-return.md).

**Tests.** In `replica`'s `group`, these four failed without the fix: `a_replica_may_restart_just_as_the_disk_of_another_hangs`, which was the known issue's test, `a_cold_start_goes_on_although_the_disk_with_the_best_log_hangs`,
`a_cold_start_goes_on_although_a_disk_begins_to_hang_in_it` and `a_leader_does_not_try_to_remove_one_machine_while_the_disk_of_the_other_hangs`.
In `model`, `going_on_without_a_hung_disk_loses_nothing` searches three machines exhaustively, and the two `hung_disks_and_copied_logs_` tests walk three and five.
`a_walk_with_hung_disks_fails_once_either_defence_is_taken_out` shows that the walks need both the stopped id and the rule about members. The simulator's round `sick-at-a-restart` demands service in these cases.

Longer runs of this fix and R2b's together lost nothing. 80,000 walks with new seeds, half of three machines and half of five, had 310,000 cold starts without a hung disk and 220,000 copied logs.
One exhaustive search, with a removal, a rollback and two cold starts, had 1.8 million states. The simulator passed 250 seeds of `sick-at-a-restart`, and new seeds of the `replicas` scenario: 250 with the default rounds, 40 of `sick-minority` and 60 of `long-chain`.
The models have no checkpoints. On real aggregators, `uploads_are_saved_after_a_restart_just_as_the_leaders_disk_hangs` and `uploads_are_saved_although_the_machine_with_the_only_good_log_cannot_dial`, in `accidents`, pass.
The planted bugs `best-log-passed-over` and `removed-machine-stands-in` were applied by hand, and both were caught.

**Cost.** The group still stops until the machine withdraws, which takes 10 s when nothing can be committed without it. Dropping a voter takes two more syncs on each of the others.
A `Report` has a new field, and the peers' protocol a new kind of connection.

## The attempt to break it

It found no lost entry, and no two generations that commit. It found one needless wait, [R4d](r4d-a-hung-disk-never-heard-of-a-loss.md), and one check that had become too weak.

**Run.**
- A round was written for the simulator, and not kept. It makes a sick minority hold the best log, and strikes when a machine promises, copies a log or a checkpoint, or begins. The blows are crashes at a write, power cuts, pauses, emptied or old disks,
  and hangs that end just before or after the machine withdraws. Then the power fails, the bad disks go bad again, and some good ones return late. All 120 seeds passed, of three machines and of five, with eight such stories in each.
  Three longer seeds passed too. Their logs showed 43 finished copies, 23 copies of a checkpoint of which 3 broke off, and 43 changes of seat that were given up.
  With `keepers` made to count every machine, one of 100 seeds lost acknowledged notes. So the round can find such a loss, but seldom does.
- 60 new seeds of `sick-at-a-restart` passed.
- On the ledger, with real processes and under load: `the_ledger_goes_on_after_a_restart_just_as_its_leaders_disk_hangs` and `the_ledger_goes_on_although_the_machine_with_its_only_good_log_cannot_dial`, in `accidents`.
  With the reports of withdrawn machines and the copy switched off, both fail, and so do the two tests on aggregators.
- `a_cold_start_goes_on_beside_a_hung_disk_and_a_machine_that_was_declared_lost`, in `group`, has five machines, of which only the hung one still holds some notes.

**The model's check of reachability** had come to ask only that some two machines be caught up. That can hold although no cold start has finished. It now also demands a commit in a generation that was founded without the hung disk.

**Read.** The three steps of the proof match the code. A write that ends late keeps its place in the writer's queue, and can acknowledge only to an id that has stopped.
The argument that the rest has no safe fix holds for any rule that goes by the group's own disks and processes: A and B cannot tell its two stories apart. It does not rule out a record kept outside the group, which `replica` does not have.

## A second reading of the record outside the group
Nothing was run for this. The section was read against `cold_start.rs`, the aggregator's `register.rs` and the ledger's `server.rs`, and its conclusion holds.

- `decide` goes by the machines' reports alone, and a generation judges the register only once it runs. So in the first story A and B would already have founded a history without C's entries. The register would turn a silent loss into a reported one, and P1 forbids both.
- The ledger waits for the witnesses when a change to its directory logs a withdrawal. It acknowledges other changes without them, so the objection stands.
- For aggregators, the first objection costs less than it seems to. A new generation already counts and closes nothing until three witnesses have answered. The other two objections are the weighty ones.

So this shows that no rule over the group's own disks can end the wait, and that the register as it stands cannot. It does not show that no fix is possible.

## A record that the cold start reads, tried in the model
The rule was written into a copy of the walks, and not kept. A cold start that `keepers` would stop goes ahead, but first writes its generation to a record outside the group, after the promises and before anyone begins.
Every cold start reads the record at its poll and again after the promises. It awaits all machines if the record is newer than every committed membership in the reports.

| 4,000 walks with hung disks, of each size | Three machines | Five |
|---|---|---|
| Without `keepers`, and with no record | 2 lose an acknowledged entry | None |
| With the record | None, in 15,828 plans that needed it | None, in 6,748 |
| With the record, read only at the poll | None | None |

**So the design did not fail, and a fix may well exist.** But this is no proof. The walks found the known loss only twice, and never with five machines. They did not notice when the second read was taken out, so they say nothing of the race between reading and writing.
The record was also ideal: it always answered, at once, and never forgot. The witnesses are none of these.

It was not built. That needs a register of generations at the witnesses, for the ledger as well as the aggregators, and a way for `replica` to reach it. Every restart beside a dead machine would then wait for three witnesses.
The next step is an exhaustive search in `restart`, with four witnesses of which one forgets, and with the reads and writes as separate steps.

A second reading found that this section claims no more than its table shows. The copy of the walks was not kept, so the figures were not reproduced.

## The rest is fixed
[The record was built](../retired/a-cold-start-consults-the-witnesses.md). `r4b_*`, in `accidents`, replaces the expected failure, and goes on to play the first story.
