# RS16: a dead group that was drained took two more days with it

An independent test of `0a02a54c` found it, and OP14 beside it.

**How it showed.** One Raft group of two lost its machines, and was drained at once. It was started on empty disks 44 hours later. Forty releases that began after its drain were lost, with 60 uploads that the other group had saved.

**Cause.** A release needs every key that was ever offered for its slots, and a group with no keys calls every slot lost that has begun. It cannot tell that a key left the offers before a slot began, since entries have no times.

**Fix.** `tally group drain` does know the time. If the group has no leader, it logs as `unused` the slots of its replaced keys from the hour after next on. The group logs the same itself if it is started at once.
If it was only out of reach, it accepts those closes, and would report any upload in them as a loss.

To infer the time from the replacing offer's first slot would still lose the next day's first two hours, and so its daily release. It would also trust that no offer begins in the past.

**Test.** `draining::rs16_*`, in `ops/cli/tests/nodes`. **Cost.** One or two entries.

The first fix missed deployments with tokens, as an independent test of it found (RS40). There the keys leave the offers only when `--now` takes effect, after the drain. The closes are now tried then too, and `mishaps::rs40_*` shows that.

## A third fix, which was taken back
The ledger's leader logged those closes for every drained or retired group, as soon as a witnessed offer had replaced its key. That passed the test above.

It assumed that no upload is for a slot that has not begun. That holds for Tally's phones, but groups accept any slot of an offer. An independent test (ND51) sealed one upload for a later hour, and drained the healthy group. The group answered `unused` with `lost`, and that hour and its day were lost for all groups.
So any client could turn an ordinary drain into a loss, which is worse than the bug. By reading, the command's closes have the same flaw, but only for a group that is down.

## The fourth fix
[Both cores now put off such uploads](nd52-an-upload-for-a-later-hour.md). The ledger's duty did not return, though. A group may still run an earlier host, or hold an upload that one took, and the ledger cannot see that.
The command can ask. Its fault was only that it closed nothing for a group that ran. Now `drain`, `--now`, `upgrade` and `build retire` always log the closes, from the first slot that is over ten minutes away and later than any that a replica reports as used.
They log none for a running group with a host that is too old to report that.

**Tests.** `draining::rs16_a_group_that_loses_its_disks_after_its_drain_takes_no_later_hour`, which failed before, and `draining::nd51_*`. A retired build has no test of its own.

**Cost.** One entry for each key, in every drain. A command that is interrupted must be given again, as before.

## OP14: the only group that worked could be drained
The guard went by the log, where a dead group's keys stay on offer. It now asks the machines, for up to 30 s, and refuses to drain a running group if all that would be left are down. The test is `draining::op14_*`.

An independent test of that guard found two ways round it. With `--now` it counted a group that serves only from a later day (OP40), and `tally upgrade` did not ask at all (OP41). The tests are `mishaps::op40_*` and `op41_*`.
