# K23b: the judges excused a release that was merely stuck

**How it showed.** After [K23](k23-lost-and-then-served.md), all three judges excused a release that never came if it had an entry in the ledger and any group had lost its disks.
Records were doctored so that the group never reported those hours lost, or so that no front ever answered, and they passed. So did one in which a charged release was called `lost`, which is what K23 forbids.

**Cause.** The excuse used to need the answer `lost`, which a front gave only once the group had logged the loss. Nothing took the place of that evidence.

**Fix.** Each judge now reads the order of the ledger. `pending` is excused only if a front gave that answer, and a group that lost its disks logged one of the release's slots as lost *after* the release's entry.
`lost` is excused only if it did so *before* any such entry.

**Tests.** `a_release_that_is_merely_stuck_is_not_excused_by_a_loss` and `only_a_group_may_lose_numbers_and_only_those_that_were_already_made` in the checker, and three doctored records in `outside/tests/test_judge.py`, failed before the fix.
Three older cases there now take the release's entry out of the log, since they are about hours that were never charged.

The scenario `numbers-lost-for-good` of `promises/` reaches the excuse on real processes. In its first record 58 releases stayed pending and 20 were lost. With the `lost` closes taken out of that record, or the loss put down to another group,
`check.py` used to excuse all 78, and now excuses none.

**Cost.** None to the servers.

## The attempt to break it

The checker's tests of losses were run again. The three older cases in `outside/tests/test_judge.py` that the fix changed were read, and still expect the same verdicts.
The servers were attacked on real processes, as [K2d's page](k2d-a-shut-out-copy-closed-the-others-keys.md) and [K23c's](k23c-a-front-kept-its-copies-to-itself.md) say. No release was called lost and then served, or served with two sets of numbers.

One more doctored record passed the checker. Its group reported a slot lost both before and after the release's entry, so the entry was never charged, and a front that said `pending` for ever was wrong.
The checker now goes by the group's first report after that loss. The case is in `a_release_that_is_merely_stuck_is_not_excused_by_a_loss`, which failed before the change.

The judges of `outside/` and `promises/` go by the first report too. One limit was only read, and remains: no judge asks whether the group that lost its disks was the one that drew the numbers.
That could excuse a release that is stuck beside a real loss of a majority. It never excuses wrong numbers, or `lost` for a release that was charged.

## The second attempt

The judge of `outside/` now goes by the first report too. A doctored tour, whose hour is reported lost both before and after its release's entry, passed it before the change and breaks it now.

The tightened checks were read by someone who did not write them. Both only add demands. To fail an honest run, a group would have to report a slot lost under a key that the release does not sum,
and then lose its disks a second time between that release's charge and the storing of its numbers.

## The edges of the excuse
Each condition was then tried with a record that lies just outside it. Three such records passed.
- The checker and `outside/` looked only at the reports of the loss that gave the excuse. An earlier loss, or another group's, may have been reported before the release's entry, which is then no charge. Such a report now ends the excuse, as it did in `promises/`.
- `promises/check.py` took any `pending` for the front's answer, even one from before the loss.
- It also did not ask whether the release was due when the disks were lost.

The first has a case in `a_release_that_is_merely_stuck_is_not_excused_by_a_loss` and a doctored record in `outside/`, and both failed before the change. Both judges also have a loss in the last moment before the release is due.
For the other two, a new record of `numbers-lost-for-good` was spoiled by hand in each way. `check.py` used to excuse its 43 pending releases either way. It now excuses them only in the true record.

The limit above remains: no judge asks which group drew the numbers.

## A second reading of those edges
Someone who did not write the change read it against `Catalog::standing_once_due`. It only adds demands. Every scenario of `promises/` that loses a group's disks records the loss after it has killed those processes, so that time is never too early.

One honest run could now fail. A group logs a slot as lost under a key that the release does not sum, so the release is still charged. A second loss of most disks then strikes its coordinator between that charge and the storing of its numbers.
That needs two such losses, one of them within that short time. The simulator repeats exactly, so it cannot meet this only now and then. The judges err on the strict side there, and were left so.

## Which group drew it
We had thought that no judge could ask this, since a history does not name the coordinator. But it follows from the log, and all three judges now work it out. The rule agreed with the aggregators' own logs for all 175 releases that they named in a tour of `outside`.
If the keys' builds differ, or a history lacks one key's terms, any group with a part in the release still earns the excuse.

**Tests.** `k23b_only_the_loss_of_the_group_that_drew_a_release_lets_it_stay_pending` in the checker, and `a_stuck_release_is_blamed_on_a_group_that_did_not_draw_it` in `outside/`. `promises/check.py` has no doctored record for it.
