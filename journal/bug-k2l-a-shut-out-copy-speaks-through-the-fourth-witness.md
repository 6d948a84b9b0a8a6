# K2l: a copy that is shut out can cost the later copy an hour, through the fourth witness

This bug is open, and is what [K2k](bug-k2k-a-shut-out-copy-logged-its-watermark.md) leaves.

**How it shows.** On real processes. A copy of a group starts with every upload, and takes over the register at three witnesses. The earlier copy commits an upload, for which it can give no receipt, and stores its watermark at the fourth.
The later copy then reaches that witness, and reports the hour lost, although it holds every acknowledged upload. The loss is reported, and no number is wrong.
`known_issue_k2l_a_group_that_is_shut_out_costs_nothing_through_a_witness_that_it_still_holds` in `attacks` shows it.

**Cause.** A witness cannot know whether the watermark that it stores will reach a quorum, and so be acknowledged.

**Why it is not fixed.** No fix was built. The later copy sees three witnesses with a watermark that it covers, and then one with a watermark that it lacks.
A restored group sees exactly that if one witness missed the last receipts, two went back to old disks, and the fourth speaks late. There the uploads were acknowledged, and that one witness is all that prevents a short release.
So any rule that ignored it would widen [K22c](bug-k22c-no-witness-remembers.md), and would trade a reported loss for a wrong answer.

**What is left to try.** A second round of writes could tell the witnesses that a watermark has reached its quorum, before any receipt leaves. A later start would then judge only such watermarks.
That changes the witnesses' protocol and step 2 of [the argument](what-a-watermark-promises.md), and adds a sync to every receipt.
