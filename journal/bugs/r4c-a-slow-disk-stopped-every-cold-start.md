# R4c: one very slow disk made every cold start fail

**How it showed.** One machine of three takes 6 s for each sync, and the two others restart. Nothing was saved in the 90 s that the test waited, and the status named no machine.

**Cause.** [The watchdog](r4-a-disk-that-hangs.md) withdraws a machine when one sync lasts 10 s, and a step of a cold start was also given 10 s. But a promise takes two syncs.
So a disk with syncs of 5 to 10 s never withdrew, and never promised in time. By reading, the trial write of a machine that is no member failed in the same way, and `tally machine lost` would refuse, since the machine answers.

**Fix.** A step is given 60 s. It still ends at once if its machine withdraws or stops answering polls.

**Test.** `a_cold_start_finishes_although_one_disk_takes_six_seconds_for_each_sync`, in `replica`'s `group`. It fails with the old limit.

**Cost.** A step that never ends, on a machine that still answers, is tried again after 60 s and not 10.

## The attempt to break it

A second review attacked it by reading, and ran nothing. Giving up a step is safe at any point, so the limit bears only on waiting, and a machine that stops answering polls still ends the step at once. It found no fault. It did not count the syncs of the longest step against the new limit.
