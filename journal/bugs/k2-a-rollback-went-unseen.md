# K2: a rollback could go unseen, and the release was short

Found by the independent review of `998b8ca`.

**How it showed.** A group's disks were restored and its front restarted. Hour 1 was released with 10 of 20 acknowledged uploads. With the ledger cut off, whole hours
were released empty. The only sign was the mark `unconfirmed`, which every power cut earned too, and the judge had been taught to excuse it.

**Cause.** The latest watermark was only in the fronts' memory. Without it, a rollback looks exactly like a power cut.

**Fix.** Each witness keeps a register for each group (`witness/src/watermarks.rs`). No receipt leaves until two witnesses have synced a watermark that covers it.
A new generation counts and closes nothing until it has taken over the register at three (`aggregator-host/src/register.rs`).

- Taking over is a compare-and-swap that names the watermark which it replaces, after the group has judged that one in its Raft log. So evidence is never overwritten unseen.
- Taking over also fences out the old generation. A process that was frozen between its commit and its receipts can then reach only one witness, and gives none.
- A generation's own watermark stands for all that it has judged, so a register holds just one. A rollback across a cold start is therefore reported even if it undid no upload.

The wait for fronts, the mark `unconfirmed` and the judge's excuse are gone. The ledger still gets a watermark every ten minutes, in case witnesses lose their disks too.

**Why two and three.** Uploads must go on while two witnesses are down (F9), and a cold start while one is. Every watermark is sent to all four, and the fourth is asked
until it answers, so one witness that forgets does no harm by itself. A rollback can still go unseen if two witnesses missed the watermark, the third then loses it, and the fourth stays silent
until the slot closes. That was [K22](k22-one-forgetful-witness-hid-a-rollback.md), whose fix makes receipts wait for three.

**Tests.** Those of `accidents/rollbacks.rs`, above all `f13_a_short_rollback_is_reported_though_every_process_has_restarted`;
`f13_nothing_is_counted_or_closed_until_this_very_generation_has_taken_over_the_register`; `watermarks::` in `witness`; and
`no_rollback_excuses_an_acknowledged_upload_that_is_missing_from_a_release` in `checker`.

**Cost.** Each round of uploads waits for a round trip and two syncs at the second fastest witness. No receipt is given while three witnesses are down.
Aggregators must be able to dial the witnesses, of which three must be Tally's own program. `aggregator-host.json` gains `witnesses` and `watermark_key`, and snapshots change their format.
The headline benchmark fell by 21%, from 1,485 check-ins a second for each core at `998b8ca` (runs of 1,804, 1,485 and 1,384) to 1,171 at `fcad096` (1,299, 1,076 and 1,171).
That figure is for all the fixes between those commits together, and this one was not timed alone. The witnesses' CPU for each check-in rose from 8 to 55 µs, and the median latency from 52 to 59 ms.
The benchmarks have [every run](../the-headline-of-version-0-1.md#what-the-fixes-cost).

## The attempt to break it

A fleet was run in which all of a group's disks go back by three minutes and the front restarts. It reports that hour lost. With `watermark-replaced-unjudged` planted, which hides
the rollback as the old code did, the judge fails the same run: 200 of 2,394 acknowledged uploads are missing.

Machines were cut off from some of the witnesses, on real processes. That found two bugs, [K2b](k2b-a-leader-cut-off-from-the-witnesses.md) and [V6b](v6b-grace-ran-before-the-register-was-taken-over.md), which are fixed.
Two running copies of one group could still release a short hour, which was [K2c](k2c-two-running-twins.md).

New seeds of the simulator's deployment found nothing: 23 of `lost-majority`, 24 of `long-chain` and 14 of `interrupted-cold-start`.

The rest was by reading: a cold start between judging and replacing, or after a takeover at only some witnesses; rounds through followers; a process of an earlier generation that writes late;
a witness with an old or empty disk; and groups that are added. None gave a false loss, or a short release beyond K22.

K22 has a narrower remedy than waiting for three witnesses at every receipt. A witness that has lost its disk can know that, because its register is empty although the group has written there. Such a witness would then not count towards a takeover, so the
group would wait for the fourth. That needs a way to tell a new group's empty register from a lost one, does nothing for a disk that is merely old, and was not tried.

## The test that waited for a front
`f13_a_restored_group_closes_nothing_before_a_front_that_was_cut_off_has_spoken` demanded that a restored group log no close at hour 3 while its only front was frozen. That front held the only evidence of the rollback, so any close would have been a guess.
Fronts now hold no evidence, because it is [unsafe to believe them](k1-any-watermark-was-believed.md). Run unchanged, that test fails only because the group has already heard the witnesses and logged the slot as `lost`, which is the answer that the test went on to demand.

Its first replacement tried only hour 27, and did not check that a group waits for its evidence. Two tests now stand beside that one.
- `f13_a_restored_group_closes_its_slot_only_as_lost_while_the_front_is_cut_off` has the old faults and times. It allows no close but `lost`, and demands that answer with no further move of the clock.
- `f13_a_restored_group_closes_nothing_before_witnesses_that_were_cut_off_have_spoken` makes the old demand, of no close at all, while the group cannot hear those who now hold the evidence.

Someone who did not write them compared both with the old test, and ran them. The first differs only in allowing a close as `lost`, which the old test demanded in the end, and the second restores the demand for no close. Together they are as strict.
