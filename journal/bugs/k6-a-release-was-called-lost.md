# K6, V9, X14: a release was called lost although its group was healthy

Found by the independent review of `998b8ca`.

**How it showed.** The ledger lost its disks while the fronts were down. A release that no front had copied answered 410 `lost`. Another was served, then called lost by a front
that lacked it, and then served again when the first front returned.

**Cause.** A group forgot a release as soon as the ledger had stored it. A front then decided, from its own disk alone, that nobody had it.

**Fix.** A group keeps the revealed numbers of its last 30 days in its replicated state (`state/kept.rs`). Its leader asks the ledger every three seconds which releases it lacks, and gives those back.
A front says `lost` of a charged release only if the group that drew it has logged its hours as lost. Otherwise it says `pending`.

**Tests.** `lost_ledger::` in `attacks`, and `f10_a_restored_ledger_is_refilled_and_a_release_that_no_front_kept_comes_back_from_its_group` in `accidents`.

**Cost.** Each release passes through Raft a second time, and stays on each of its group's disks for 30 days. The ledger has a new route, `/v1/unstored`, and snapshots change their format.
A release that really is nowhere stays `pending` for ever. If a group and the ledger both lose their disks, a front could still say `lost` of a release that another front, which was down, held. That was [K23](k23-lost-and-then-served.md).

## The attempt to break it

By reading: a change of leader between pieces, a checkpoint in the middle of them, and the removal of a drained group. None loses the numbers or calls a release lost.
But both judges, `checker` and the one in `outside/`, still excused `lost` after a loss of the ledger's disks alone, so neither would have noticed this bug's return. Now only a group's disks excuse it.
The tests are `only_a_group_may_lose_numbers_and_only_those_that_were_already_made` and `the_ledgers_lost_disks_are_blamed_for_numbers_that_their_group_still_has`.
