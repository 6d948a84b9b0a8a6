# R4d: a machine whose disk hangs could not be told that another was lost

**How it showed.** Of five machines, one has a disk that hangs, one dies for good, and a third restarts. The dead one is declared lost through a healthy replica. The three healthy members still saved nothing in the 45 s that the test waited.
By reading, `tally machine lost` got further, since it also tells each replica directly. But it then failed, said that the hung one "was not told", and suggested declaring that one lost too. Nothing was lost.

**Cause.** Since [R4b](r4b-a-restart-beside-a-hung-disk.md), a machine that has withdrawn reports to a cold start, and a declaration counts only if all who report have heard it.
That machine refused the call which passes a declaration on. When it was told directly, it waited for its disk before it answered.

**Fix.** The declaration is passed on over the kind of connection that such a machine serves, and nobody waits for a disk. The wait had no purpose, because a declaration lasts only as long as the process that heard it.
A declaration is safe because all who report have run ever since they heard it, and so still hold what they acknowledged. That is as true of a process whose disk hangs. The walks in `model` already told such machines, with no sync.

**Test.** `a_machine_whose_disk_hangs_can_be_told_that_another_is_lost`, in `replica`'s `group`. Without the fix it fails at its demand for service, and so never reaches its last check, which tells the hung machine directly.

**Cost.** None.

## The attempt to break it

It found no fault in this fix. One more story was run on five machines, and not kept. Two disks hang, and those machines and a third hold some notes that the other two lack. The third is declared lost.
The two healthy machines rightly saved nothing. Once it was replaced by an empty one they went on, with every note. Then all three restarted, one of them on an empty disk and the replacement last.
The hung machines had been told that it was lost, and the others still waited for it, and lost nothing.

By reading, a hung machine may keep a declaration after a replacement has joined, since it applies no entries. That is harmless, because a declaration counts only if all who report hold it.
Two hung disks did show a needless wait elsewhere, which is [R4e](r4e-a-hung-machine-was-never-asked.md).
