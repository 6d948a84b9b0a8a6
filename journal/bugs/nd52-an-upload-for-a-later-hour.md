# ND52: an upload for a later hour widens a loss of disks

**Found by** an independent test of `d13499be`. `63cddcec` has it too.

**How it showed.** On nodes, a client sealed an upload for ten hours ahead, which the SDK never does. The triple then lost all its batches. Uploads that were saved after the recovery, up to that hour, were reported lost.

**Cause.** Both cores took any slot of an offer. Yet every rule that bounds a loss assumes that no upload is for a slot that has not begun. ND51 had the same cause: see [RS16](rs16-a-dead-group-took-later-hours.md).

**Fix.** Hosts put such an upload off before it reaches the enclave, so it holds for every build. The answer is 503, never a refusal. The question was whose time decides.

| Option | Verdict |
|---|---|
| The group's witnessed time alone | A group that is cut off from the ledger would stop saving at the next hour. `f5_a_slot_keeps_its_grace_…` has such a group go on |
| Also the host's clock | One fast clock would bring the bug back, and aggregators need no good clocks so far |
| The front refuses | A front that is behind would refuse what its group could take, and an old front would refuse nothing |
| **The later of the group's time and the front's** | Chosen. Both are witnessed times |

A front names the present slot in a header, but only to a group that is on offer. A drained group that is cut off may not have read that its later slots are closed.

**Tests.** In `nodes`: `losses::nd52_*`, `draining::nd51_*` and `receipts::both_cores_take_an_hour_*`. All three failed before.

**Cost.** A host parses each upload's header once more. An upload waits if both its front and its group are over ten minutes behind the phone's view.
