# V6f: a slot's grace ran while the witnesses answered too slowly for any receipt

**How it showed.** Two witnesses took 4.3 s over each of a group's calls. Every phone was told to retry, and the clock moved on three hours. The slot closed, and a waiting phone was told `closed`.
Found by reading the code, in a search for the kin of [V6d](v6d-short-breaks-did-not-add-up.md), and by an independent tester of rollbacks, with one witness down and another 2.2 s late.
That tester also saw that `tally status` and the alerts did not name the witnesses.

**Cause.** A receipt waits four seconds for the witnesses, but a witness was in trouble only once a call to it had failed, which takes five.

**Fix.** A receipt may wait for two calls: the one under way, and its own. So the leader is out of service unless three witnesses answered its last call within two seconds.
A witness that is that slow twice running is in trouble, like one that is down: `tally status` names it, TallyTooFewWitnesses can fire, and a leader to which alone the witnesses are slow makes way.

**Test.** `slots::a_slot_keeps_its_grace_while_two_witnesses_answer_too_slowly_for_any_receipt`, in `accidents`, failed without the fix, and again without its second part.

**Cost.** While witnesses take between two and four seconds, some receipts are given, and slots still wait, for 24 hours at most.

## The attempt to break it

An independent tester had all four witnesses answer 3 s late. The outage was logged, and all 20 waiting phones were saved afterwards. Slow disks were not covered, which is [V6i](v6i-grace-ran-while-batches-got-no-answer.md).

Another, with two witnesses 2.1 s late to every replica, saw no upload saved in 22 s. `tally status` named the slowness.
