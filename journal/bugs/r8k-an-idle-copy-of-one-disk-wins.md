# R8k: an idle copy that was started from one backup won a cold start

Found by an independent tester, in the attempt to break [R8j](r8j-an-idle-copy-won-beside-a-disk-that-was-behind.md).

**How it showed.** As R8j did, if the copy was started from the backup of one replica and two empty disks, as in a trial of a restore. It takes no upload. One of its disks then replaces one of the group's, while another of those is behind.
The copy wins, and the open hours are reported lost, although one good disk holds every upload. That is against P1. No release is short.

**Cause.** The copy's own cold start reported a loss, and such an entry is vital. So the copy seems to add something that the good disk lacks. By reading, its disk also costs the open hours if no good disk is behind, as [R8i](r8i-an-idle-copys-disk-costs-the-open-slots.md) says.

**The options.**

| Option | Why not, or why |
|---|---|
| Let no cold start's entry be vital | No format changes. But an entry that names lost generations may be the only evidence left of them, since the disk that showed them has been set aside |
| Let only those that name nothing not be vital | No format changes either. But the copy still wins if the group has done nothing vital since the backup, and its entry then costs the open hours |
| Know such an entry by its term, which is 0 | That cannot tell the two kinds apart |
| Always carry the loss into the new generation | That is the bug |
| **Report the last such entry, and the last vital entry before it, apart** | Below |

**Fix.** A cold start that found most disks empty is an *alarm*. It names nothing that was lost. A disk whose last vital entry is an alarm also reports the last one that is not. The alarm gives way if a majority of whole disks lack it, and the log that is kept has all of that disk's other vital entries.
Otherwise it stands, as does every entry that names what was lost. A cold start that sees an alarm on a minority of disks waits for every machine.

The new position is an appendix to the checkpoint's manifest and to two messages. Version 0.1 ignores it. Its own files and reports lack it, and so their alarms stand as before.

**Why it is safe.** An alarm is raised only when most disks are empty or gone. For a majority to be whole without it, either it was raised elsewhere, or most disks have been put back to before it.
In the second case no disk holds anything of what was lost, and the cold start says what it would have said had they been put back before the alarm. The witnesses show that loss, as they do any rollback of a majority.
If they have forgotten it too, that is [K22c](k22c-no-witness-remembers.md), which an alarm used to catch by luck. The two stories leave the same disks, so no rule can spare the one and report the other.

**The model** in `lab/model-check` now reports vital entries, in all its old cases too, and has a new event: a copy is started from the backup alone, and one of its disks is put in, before or after it commits.

| Events | States | Holds |
|---|---|---|
| A backup, an upload, a change of voters, a copy's disk, a cold start | 413,855 | Nothing is lost, and no loss is reported |
| The same, with an election in place of the change | 852,147 | The same |
| A backup, a copy's disk, two cold starts | 237,443 | The same |
| After a true alarm: an upload, a change of voters, a cold start, and an old disk or a copy's | 10,422 and 87,410 | The alarm stays |
| Any number of bad disks: an upload, an old disk, a copy's, a cold start | 389,538 | A loss that any disk shows is reported |

With alarms that never give way it finds this bug, and with uploads that give way too it finds a hidden loss.

**What still costs the open hours** is [R8l](r8l-an-idle-copy-can-still-cost-the-open-hours.md): a backup that holds an upload which the group never committed, a disk that hangs during that cold start, and a copy that has taken over the group's register.

**Tests.** `an_idle_copy_of_one_disk_does_not_win_beside_a_disk_that_is_behind`, in `replica`, was the known issue's test. `p1_nor_does_a_disk_of_a_copy_that_was_started_from_one_backup`, in `attacks`, plays the story on real processes.
The random test of rival disks counted an alarm among the acknowledged entries, and so demanded this bug. It now draws both kinds of entry, and exempts only alarms. The planted bug `alarm-never-gives-way` takes the fix out.
