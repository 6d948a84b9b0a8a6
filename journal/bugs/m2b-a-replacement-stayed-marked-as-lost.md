# M2b: a replacement that was marked as lost stayed so for good

**How it showed.** The operator repeated `tally machine lost` after `tally machine replace`, as the guide allows, before the new machine had started. It joined, and `tally status` passed. Later another machine died and was dropped, the third restarted, and the group saved nothing until the dead one was back. Nothing was lost.
Found by an independent tester of the operator's tools.

**Cause.** The repeat wrote [M2](m2-a-lost-machine-came-back.md)'s mark again, and only the replacement of a silent machine took a mark out. A machine that had returned on its old disk was marked for good in the same way.

**Fix.** The mark is still written, since the command cannot know that the replacement has never run. But once all of a marked machine's replicas have caught up and vote, its disk is no longer old. `tally status` then names it, and `tally machine replace` takes the mark out and leaves the machine alone.

**Test.** `machines::a_replacement_that_was_declared_lost_before_it_started_need_not_count_as_lost_for_good`, in `accidents`, failed without the fix.

**Cost.** It takes a command, since the mark is in files that only the operator writes. After it, a backup of that machine's old disk is no better guarded against than after any replacement.

## The attempt to break it

An independent tester brought an aggregator and a ledger replica back on old disks, and cleared their marks as soon as the command allowed, just before a power cut in which another disk was lost. Nothing acknowledged was lost.
A leader that was paused, declared lost and woken while cut off kept its mark until it had rejoined.
