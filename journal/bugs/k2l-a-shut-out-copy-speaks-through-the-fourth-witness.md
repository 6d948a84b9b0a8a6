# K2l: a copy that is shut out can cost the later copy an hour, through the fourth witness

**How it showed.** On real processes, as what [K2k](k2k-a-shut-out-copy-logged-its-watermark.md) left. A copy of a group started with every upload, and took over the register at three witnesses.
The earlier copy committed an upload, for which it could give no receipt, and stored its watermark at the fourth. The later copy then reached that witness, and reported the hour lost, although it held every acknowledged upload.

**Cause.** Every replica wrote its newest watermark to each witness that would take it, whether or not its generation still held the register.

**Fix.** A replica writes only a watermark that is *cleared*. After a watermark is committed, the group asks the witnesses afresh. If three hold no later generation, it commits `Command::ClearWatermark`.
Only then does it write the watermark, and a receipt waits for three witnesses to sync it, as before. Judging a witness's evidence moves the watermark too, so that must be cleared before any evidence is replaced.
A takeover and any three answers share a witness that remembers. So no witness ever learns what a copy commits after it has been shut out.

**Why [K22c](k22c-no-witness-remembers.md) is no wider.** The reader's rule is unchanged: any watermark that it lacks, at any witness, costs the slots. Every receipt is still at three witnesses.
The clearing is in the group's log before the receipt leaves, so a replica that has caught up still brings a witness up to the last receipt, even if it reaches no other. All that the witnesses no longer learn is what was never acknowledged.

**Other designs.** None of these was built.

- The later copy could ignore the fourth witness. But a restored group sees just the same if one witness missed the last receipts, two went back to old disks, and the fourth speaks late. That would trade a reported loss for a short release.
- A first round of writes could come before the round that counts. Nobody need ever read what the first round stores, so it can be a round of questions. That is this fix, and it leaves the witnesses as they are.
- A witness could record the size of its log with each write. That fails if the witness is cut off from the ledger too, and a witness that lied about the size could have its own evidence dismissed.
- Each replica could remember for itself what is cleared, which saves the commit. But one that had restarted could then not tell a lone witness of the last receipts, which would widen K22c a little.

**What no design can remove.** The later copy's disks may lack something that the earlier committed *before* the takeover ended, such as an upload that was under way, or a cold start. That is a rollback, and is reported as one, even if no receipt left.
Take a run in which the receipt leaves, and one in which the earlier copy dies just before it would send it. A copy that starts from a backup meets the same witnesses and the same ledger in both. It must report the loss in the first, so it does in the second.

**Tests.** `f13_a_group_that_is_shut_out_costs_nothing_through_a_witness_that_it_still_holds` in `attacks` is the former expected failure, with the same faults and assertions. The planted bug is `uncleared-watermark-written`.
[The model](../retired/what-a-watermark-promises.md#the-model) now clears watermarks, and demands that no witness ever hold one that was committed after its copy was shut out.
With the planted bug the test failed. So did the model at its first seed, when it wrote uncleared watermarks. With the fix, 8,000 seeds of each of the model's tests passed,
as did every test of F13, and 60 new seeds of the simulator's deployment, half with `lost-majority`.

Five other planted bugs were regenerated. Of those, only `stale-answers-let-a-close-through` was run again, and its test failed.

**Cost.** Each round of receipts waits for one more round of calls to the witnesses, which sync nothing for it (though under load the same calls carry earlier rounds' writes), and for one more commit in the group. So does a close, and a takeover that has judged a loss. This was not timed.
The group's log gains a command, and its snapshot two watermarks. The witnesses' protocol is unchanged.

## The attempt to break it

It found no fault in the fix, and one gap that the fix had opened in the tests.

**The gap.** With two witnesses down, a receipt now stops at the clearing. So the tests that take two down no longer show that it also waits for three to *store* the watermark.
The planted bug `two-witnesses-suffice` was run, and its test passed. (`receipt-before-the-watermark` had been rewritten to skip both waits.)
In `f13_no_receipt_is_given_for_a_watermark_that_is_cleared_and_not_stored`, in `accidents`, two witnesses answer every question and get no further write. It fails with that bug and passes without it, and the patch now names it.

**Run, on real processes.**

- The four other regenerated patches were each caught. `close-before-the-watermark` is caught only when its test gives up waiting, after three minutes. The other patches of the watermarks were not run again.
- Two witnesses were frozen, an upload was sent, and 0.7 seconds later the leader was killed and one witness woken. The upload was saved. The group then lost power, with one witness still frozen and another emptied.
  The hour was whole. When the group's disks were restored to before the upload as well, the hour was reported lost, so a judgement is cleared with one witness down and one blank. These two tests were not kept.
- An upload was sent every 30 ms, 150 at a time, while every call to a witness was delayed. None starved, since each round waits for its own watermark and not for the newest. Each was saved at the first try.
  A receipt takes up to four calls' time, where by the code it took up to two. The earlier code was not timed, and nor was a group at its capacity.

  | Delay of each call, ms | 0 | 50 | 200 | 600 | 1,200 |
  |---|---|---|---|---|---|
  | Median time to a receipt, ms | 38 | 220 | 761 | 2,177 | 4,229 |
  | Longest, ms | 45 | 256 | 855 | 2,454 | 4,833 |

- The test of K2l passed, as did the two tests in `leaks`, which compare the sizes of records, and four seeds of the simulator's deployment with `moving-cut`, which limits the wait for receipts.
- Twenty of the 50 tests of `fleet` were run, and 19 passed. The test of the smoke workload failed while it shared three cores with another test on a busy machine.
  The fleet itself then lagged by half a second, 32% of check-ins were saved, and the judge could not tell half the variance from all of it. No promise was broken. The earlier code was not tried under that load.
  Run alone on three cores, the test passed. One run of that workload each way, in development builds, saved every check-in. The fix took the median latency from 92 to 112 ms, and the servers' CPU for each check-in from 9.8 to 10.7 ms.

**Only read.** `holds_nothing_later` is false if the state cannot be read, and for a generation that the catalog lacks, which is the safe side. A blank counts, but of the two witnesses that three answers share with a takeover, only one may have forgotten.
If a cold start comes between a count and its clearing, `ClearWatermark` changes nothing and `clear` still returns true. The earlier generation's watermark is then written as it was before the fix, and its receipt still needs three witnesses.

**A second reading of the arguments.** K22c is no wider. A refill follows a barrier, and so covers every receipt. Evidence stays at its witness until the judgement is cleared.

The two runs under "What no design can remove" cover only a watermark that three witnesses stored. One can also be cleared just before the takeover, and reach only the fourth witness, so that no receipt could have left.
A design could dismiss that one, but only by dismissing the last witness that remembers when two have old disks, which the threat model says is heard. So the conclusion holds, by the first of the other designs.

What remains breaks no promise, and so has no row in the README. In it, every disk of the later copy lacks something that the group had committed, which is a restore from a backup.
P1, P5 and P6 promise nothing then, and [the threat model](../../docs/threat-model.md#when-most-disks-are-lost) says that such a copy reports lost the slots that the other may have counted for.

## Later attempts

**Two copies, under load.** An independent tester of rollbacks played eight rounds in which a later copy took over at three witnesses, while the earlier was still sent uploads and alone reached the fourth.
Some had an emptied witness, a killed leader, late answers or closing hours. No hour was lost or short. But with one witness down and another's answers 2.2 s late, the added round of calls outlasted the front's six seconds.
Almost no receipt was given, and the group took that time for service. [V6f](v6f-grace-ran-while-witnesses-were-slow.md) and [V6i](v6i-grace-ran-while-batches-got-no-answer.md) have since mended that.

**Overload.** One run of `tally bench` with this fix had timed out with no output, so a hang was looked for, and none was found. Every wait in `store` has a limit, and a clearing queues with the counts and is never refused in their favour.
In a release build on a busy machine, `--overload` offered 60,000 check-ins a second for ten seconds to servers on two cores, and on one. They went on saving 11,800 and 9,500 a second, and refused the rest.
With a relay and new connections they saved 5,600 of 10,000. None went unanswered, and the releases were exact.
The search for the capacity also ended, after 16 trials and 194 s. It prints nothing until then, and retreats by 5% for each trial that misses the p99, which may be all that the timeout was.
