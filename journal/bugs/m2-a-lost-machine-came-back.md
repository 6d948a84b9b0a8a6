# M2: a machine that was declared lost came back on its old disk, and counted

Found by the independent review of `998b8ca`.

**How it showed.** C has been removed, and B is declared lost, so A and C go on. B then returns with its disk just as A loses its own, and A and B start without C. Acknowledged entries were gone, and no loss was reported.

**Cause.** B's disk knows only that C was removed, and A forgot the declaration with its data. No disk that answers can tell this from a restart after C's death.

**Fix.** The declaration is now also kept outside the data. `tally machine lost` marks the machine in every `moves.txt`, and `tally machine replace` removes the mark. Each replica reports the marks that it has,
and a cold start in which a marked machine takes part waits for every machine. So that disk excuses nobody. It is not shut out, since it may be the last good copy: it joins a leader under a new id, and catches up like any other.
If A's disk is empty and not merely old, the fix of [R7](k5-a-good-disk-was-set-aside.md) makes the group wait even without the mark.

**Tests.** `a_machine_that_was_declared_lost_and_returns_on_its_old_disk_excuses_no_other` in `accidents`, and `a_machine_that_was_declared_lost_and_returns_loses_nothing_with_one_empty_disk` in `replica`'s `group`.
In the walks of `model`, lost machines return with their disks, and `a_walk_fails_once_any_defence_is_taken_out` shows that they need the mark.

**Cost.** `moves.txt` has a new kind of line, and a `Report` a new field. On separate machines the operator must copy that file after both commands, and the mark protects only those that have it.
Until `tally machine replace`, a cold start with the marked machine waits even for one that was removed.

## The attempt to break it

By reading only. The mark is written before any replica is told, and it can only make a cold start wait for more. It protects nothing after `tally machine replace` without a new address, if the old disk is then started after all,
nor on a machine whose `moves.txt` cannot be read. An empty disk is still covered then by R7's rule, and an old one only by the watermark.

The walks that were run for [R4b](r4b-a-restart-beside-a-hung-disk.md) also lose machines, declare them lost, and bring them back or replace them. None lost an entry.
