# K22: one witness that lost its disk could hide a rollback

**How it showed.** Two witnesses were down while ten uploads were saved. The third then lost its disk, the fourth froze, and the group's disks were restored. The hour was released with none of the ten, and no mark.

**Cause.** A receipt waited for two witnesses, and a cold start for three. Those two sets may share only one witness, so [the register](k2-a-rollback-went-unseen.md) survived no loss of a disk.

**Fix.** A receipt waits for the same quorum as a cold start, which is the one in the deployment's policy: three of four. Any two quorums share two witnesses, so one may have an old or empty disk. P4 rests on the same assumption.

Receipts cannot go on with two witnesses down. A cold start must work while one witness is down. If that is one of the two that hold a watermark, and the other has an old disk,
the group sees exactly what it would see after a power cut. Nothing tells a witness that its own disk is old.

`tally status` now says that uploads need three witnesses, and names those that a group cannot reach. The new alert TallyTooFewWitnesses pages for the same.

**Tests.** In `accidents`: `f13_no_release_is_short_though_all_four_witnesses_fail_in_turn`, `f13_no_receipt_is_given_while_two_witnesses_are_down_and_no_upload_is_lost`
and `f9_without_two_witnesses_uploads_are_refused_and_their_slot_waits_for_them`. The planted bug is `two-witnesses-suffice`, and all three failed with it. Since [K2l](k2l-a-shut-out-copy-speaks-through-the-fourth-witness.md#the-attempt-to-break-it), another test catches it.
With this fix and those of K2c and K23, 68 new seeds of the simulator's deployment passed, 24 of them with `lost-majority` and 12 with `stalled-release`. So did `witnesses-and-receipts` and `registers-1` of `promises/`.

These checks expected receipts from two witnesses, and were replaced:

| Check | Now |
|---|---|
| `f9_without_the_ledger_or_two_witnesses_…` | Three tests. The ledger's half is unchanged, and still goes on to new uploads and an outage of two witnesses. In the others, uploads are refused, their retries are saved, and the release is whole |
| `f13_no_receipt_is_given_while_three_witnesses_…` | The same with two |
| `f13_a_rollback_is_reported_though_only_one_witness_that_answers_knows_of_it` | One witness is down, not two, and another loses its disk |
| `an_outage_of_two_witnesses_is_not_released_as_a_wave` | The ledger is frozen, which also stops time while uploads are saved. It demands the same marks |
| `WitnessesDown` and `WitnessDisksFull` in `outages` | Uploads must stop. The first must page as TallyTooFewWitnesses |
| `registers` and `witnesses-and-receipts` in `promises/` | Nothing may be saved with two witnesses out, and uploads must be saved with one out |

**Cost.** The witnesses' half of F9 is given up: no receipt is given while two witnesses are down. Phones retry, and slots keep their grace for up to 24 hours. Uploads still go on while the ledger is down.
Each round of receipts waits for the third fastest witness, where it waited for the second. That was not timed alone.
The headline benchmark gave 1,158 check-ins a second for each core at `986704a`, which has this fix and others (runs of 879, 1,158 and 1,384), and 1,171 at `fcad096`, before it (1,299, 1,076 and 1,171).
The median latency was 54 ms against 59. So no cost showed, but the two were measured on separate virtual machines, and runs that vary this much could hide one. `docs/benchmarks.md` has every run.
A witness that is not Tally's own program keeps no register, so beside one of those no other may be down.

## The attempt to break it
Nothing was found. These were run on real processes, and held: `witnesses-and-receipts`; the `rollbacks` and `slots` tests of `accidents`; and a scenario in which the group cold-started twice while the ledger was down,
went on and released with one witness frozen, cold-started again, and then needed that witness while another was frozen. It gave up no slot.
In the simulator's deployment 120 new seeds passed, 60 of them with `lost-majority`, and 40 more of those with the fixes of K2d and K23b.

The table above was read against the diff. Each replacement is as strict about safety, and gives up only the receipts that the cost names. `f13_no_release_is_short_though_all_four_witnesses_fail_in_turn` demands `lost` only
if a receipt was given, which is right, since none now is.

Two of those replacements had stopped demanding that a release comes promptly, and now do so again: `f9_without_two_witnesses_a_release_waits_and_comes_as_soon_as_they_return` and `f9_without_two_witnesses_uploads_are_refused_and_their_slot_waits_for_them`.
Someone who did not write that change read it, and found that it only adds demands. Both passed on a busy machine.

## Two repairs to those tests
The ledger's half had lost its end. The old test went on to save uploads after the ledger's recovery, and demanded their release across an outage of two witnesses. It does so again, and passes.

`f9_without_two_witnesses_uploads_are_refused_and_their_slot_waits_for_them` could fail on a machine that stalled. It told the group that three seconds of silence are an outage, and later moved the clock by an hour in one jump.
If the machine stalled at that jump, the group rightly did not count the hour as time in service, and the release never came. With every process frozen for four seconds at the jump, the test failed in just that way.
An outage now begins after 20 seconds in this test. The witnesses stay away for five seconds more than that, as before, and every demand is the same. It passes with the same freeze, and takes 17 seconds longer.

## The test did not see whether the slot waited
Someone who did not write those two repairs checked them. The first only adds demands. The second is right in itself: the threshold is a setting of the group, 60 s in a real deployment, and the old test demanded a release after an hour that the group was right not to count.

But the test's phones came back within the two seconds for which a group waits before any close. It passed with a threshold of ten minutes, at which the group never noticed the outage.
The phones now wait four seconds, as in the test's kin, and with that threshold it fails.

The longer threshold also let one stall in the middle hide the whole outage. That was a fault of the system, [V6c](v6c-a-stall-ended-a-spell-of-refusals.md), and the test now has such a stall.

A second reader checked that change, by reading alone. It keeps every demand, the threshold and the length of the outage, and adds a stall and a wait that both make the test harder to pass.
A slow machine only lengthens that wait, and the front's pause is far shorter than the timeouts of an upload. Two narrow ways to fail on a busy machine remain, and neither was seen.
The group must note its first refusal within about five seconds of the witnesses' end, as before. And if the leader sees late commits at two looks during the pause and a third just after it, they can add up to two seconds of service and end the spell.
[V6d](v6d-short-breaks-did-not-add-up.md) ended the second way: while the leader waits for the witnesses, it takes no commit for service, and needs no front to note a refusal. The first needs a leader that stalls for five seconds.
