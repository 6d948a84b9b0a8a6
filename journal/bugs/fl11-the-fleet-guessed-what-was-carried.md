# FL11: the fleet guessed which events an upload carried

Found by a run of the whole suite at `13910ced`.

**How it showed.** `jobs_by_whole_days_are_counted_exactly_and_keep_their_budgets` broke `events-counted-once` for one upload of 684.

**The cause.** The fleet took an upload with more warnings than had been recorded since the last one to carry that one's. Since PH14's fix, a phone that owes over eight days leaves its oldest hours for a later upload.
This workload dates warnings eight days back, so that happened whenever an hour ended between recording and sealing. No event was sealed twice.

Many warnings alone did not reproduce it. With the front down for 1.5 s on the first day as well, 64 uploads were accused.

**The fix.** Dated warnings have numbers, and the fleet compares those in each upload with those in the last. The same workload then has no case.
A second reader saw that this missed a warning that came again after skipping an upload. The fleet now remembers the last upload of every warning.

**Test.** `fl11_`, in `fleet`, plays such a workload, and failed without the fix.

**Cost.** None to the product.
