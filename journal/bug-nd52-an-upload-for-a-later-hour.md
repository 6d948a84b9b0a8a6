# ND52: an upload for a later hour widens a loss of disks

**Found by** an independent test of `d13499be`. `63cddcec` has it too. **It is open.**

**How it shows.** On nodes, a client seals an upload for ten hours ahead, which the SDK never does. The triple then loses all its batches. Uploads that are saved after the recovery, up to that hour, are reported lost.

**The cause,** by reading. Nodes accept a slot that has not begun. The segment with that upload ends in the later hour, so every count until then needs its batches.

**No fix was built.** The one to try is to tell such uploads to retry, on both cores. [RS16's fix](bug-rs16-a-dead-group-took-later-hours.md) needs that too.

**Test.** `known_issue_nd52`.
