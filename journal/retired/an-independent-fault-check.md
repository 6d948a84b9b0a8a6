# An independent check under faults

Someone who had written none of the code listed what the documents promise, wrote workloads against those sentences, and played them twice.
[Another page](the-fault-check-before-the-split.md) has the second round. The first was on `ce4a236`: 94 runs, with about 2,200 faults and 2.9 million saved uploads.

| Found | Cause | Now |
|---|---|---|
| Aggregators down for three hours and then the relay for three: 2,783 of about 6,000 check-ins were told `closed` | Grace ran whenever a front could commit, though no phone could reach a front | Mended in `c3c96e2`; none is lost |
| With the ledger or two witnesses down, a rollback of 108 minutes went unseen. The documents said ten at most | No watermark is logged meanwhile, and uploads are still saved | The documents say so |
| An aggregator crashed in 2 of 42 random schedules | Its own checkpoint needed a chunk that the leader's newer one had just deleted | Mended in `5a012d1` |
| After a group was wiped, one disk from before the wipe beat two good ones in a cold start | Both histories numbered their generations from 1 | `057eb87` chose the right disk, but still reported a loss. `5edfc6b` mended that |
| Seed 514 from outside: an honest upload was refused | The harness had spent its token first | The harness is mended |

Random schedules found the last three. The first two came from asking what a sentence takes for granted: that phones can reach a front, and that the ledger is up.

**Still open.** `5edfc6b` knows a disk from before a wipe, but not one from a history that a rollback abandoned. These faults show it, in a run of 36 s and half a day:

```toml
fault = [
  { at_s = 16, action = "restore-old-disk", role = "aggregator", count = 3, for_s = 1, age_s = 6 },
  { at_s = 26, action = "restore-old-disk", role = "aggregator-follower", for_s = 1, age_s = 11 },
  { at_s = 26.2, action = "kill-all", role = "aggregator", for_s = 1.5 },
]
```

The ledger gets two `lost` closes, and only one if the second fault is left out. The judge passes both runs: `last_slot_held` ends a loss's excuse at the group's next close of a newer slot,
even if that close is itself a loss.

`b0b43fc` mended that run, and the whole check was played a third time, on `3002859`. Of 115 runs one failed: the same faults, with the replica down for long enough to be dropped from the
membership (`for_s = 5`, and the kill at 30.5 s). A script that compared each ledger's losses with the faults found no other second loss. But the change also let a clone's disk go unreported,
which attack A22 forbids, so it was taken back.

**My own mistakes.**
- The first run on separate machines gave the issuer two cores for 1,600 new phones a second. Only 37% were saved, so it proved little.
- My recount called eight saved uploads missing, in three runs. A false front had shown those phones an old offer with no job in it, so no release covers them.
  The judge knew that, and the script now does.
