# R8l: an idle copy can still cost the open hours

The first case in the table is fixed in part, as the last section tells. The bug is what the fix of [R8k](r8k-an-idle-copy-of-one-disk-wins.md) left, and version 0.1 has it too.

**How it shows.** A copy of a group is started from a backup, and takes no upload. The group later reports its open hours lost, although at most one of its machines is bad and a good disk holds every upload that was acknowledged.
That is against P1. No release is short.

| Case | Cause | Why it was not fixed at first |
|---|---|---|
| The backup holds an upload that the group never committed, and the copy's disk replaces one of the group's | The copy commits that upload, so its disk has a vital entry that the others lack | The disks are the same as if the copy had acknowledged that upload. Only the witnesses could tell, and a cold start does not ask them |
| The copy reaches the group's witnesses, and takes over its register | Its first watermark has replaced the group's | That watermark must stand for whatever receipts the copy inherited or gave |

**Tests.** `r8l_*` in `replica` have `decide` judge the reports of three real stores. Nodes have neither: see [JN2](jn2-a-running-copy-logged-losses.md).

## The case that is fixed
The copy's disk replaced one of the group's, and hung during the next cold start. A disk that hangs cannot be set aside, so `decide` passed no log over, and beside a good disk that was behind, the copy won.
It now waits for the hung disk, but only when it would otherwise have passed an idle copy over. The group then saves nothing until that disk works, or its machine is declared lost. The test is `r8l_*` in `replica`.

## The attempt to break R8k's fix

A second reader looked for a loss that version 0.1 reported and that the fix hides, with at most one forgetful witness. This was by reading, and found none.
A true alarm gives way only after most disks were put back to before it. If the alarm's generation had not replaced a witness's watermark, that still covers the lost receipts. If it had, the new one names a generation that the kept history lacks.
`check_watermark` doubts the open slots in both cases, and a new generation closes nothing before it has judged a quorum.

## The copy that reaches the witnesses

**Cause.** Whichever generation started later took the register, although the earlier was running and had every upload.

**Fix.** Only a leader repeats an unchanged watermark, once a second, and a keeper says whether it was written in the last 2.5 s. A generation writes nothing while two keepers say so of an earlier one, and its status says to stop one of the two.
The time decides only who waits. If the group falls silent the copy takes over, and that is a restore, which is reported as before.
Binding the register to the machines' identities was the other proposal. A trial that copies a machine's whole folder has those too, and a true restore to new machines would need one more command.

**Test.** `r8l_a_copy_from_a_backup_takes_nothing_from_a_group_that_is_running`, in `attacks`.

**Cost.** After a cold start, the first receipt comes no sooner than 2.5 s after the last generation's last write.

## The upload that was never committed
This page used to say that such a disk is like one whose copy gave a receipt. That was wrong. A copy gives a receipt for an upload that it inherited only when the phone retries, and the retry is another vital entry, in the copy's own generation.
The tests of A22 have such entries.

**Fix.** A disk's last vital entry is no evidence if the kept log got further in that same generation, and lacks it. By Raft's own rule, that log has all that the disk helped to commit.
A first version asked that the kept log's last commit be in that generation, and so failed after any later cold start.

**Tests.** `r8l_an_idle_copy_does_not_win_by_an_upload_that_was_never_committed`, which was the expected failure, and `r8l_nor_does_it_win_*`. **Cost.** None.

## What is left
No later leader may have replaced that upload, because the group's next cold start did without the machine that had it. `known_issue_r8l_*` shows that the copy's disk is then believed. These two histories leave the same disks:

| | The upload | That cold start | The right answer |
|---|---|---|---|
| 1 | Reached one machine, and got no receipt | Followed a power cut of the group and its keepers | Release the upload's hour |
| 2 | Reached two, and got a receipt | Followed a restore of the second machine and the keepers, from just before the upload | Report it lost |

So no rule is right in both, and some loss must be reported. That shows nothing about later hours, or about a cold start whose keepers had run throughout, and would have shown it a receipt.

**An attempt for the later hours.** `decide` was made to keep the log that a majority of whole disks vouch for, if that has vital entries of a later generation than the copy's last, and to report the copy's entry as a loss of its own generation.
That would cost only the hours that had begun by the next cold start. It took five lines, and the case above then kept the group's log. But `no_mix_of_rival_disks_hides_*` failed at its fifth seed, on five disks.
The new rule passes over the most advanced log although that holds an acknowledged entry which the kept log lacks. The loss was still reported, but no rule has ever chosen to drop such an entry, and that test forbids it. The change was taken back.
