# K2l: a copy that is shut out can cost the later copy an hour, through the fourth witness

**How it showed.** On real processes, as what [K2k](bug-k2k-a-shut-out-copy-logged-its-watermark.md) left. A copy of a group started with every upload, and took over the register at three witnesses.
The earlier copy committed an upload, for which it could give no receipt, and stored its watermark at the fourth. The later copy then reached that witness, and reported the hour lost, although it held every acknowledged upload.

**Cause.** Every replica wrote its newest watermark to each witness that would take it, whether or not its generation still held the register.

**Fix.** A replica writes only a watermark that is *cleared*. After a watermark is committed, the group asks the witnesses afresh. If three hold no later generation, it commits `Command::ClearWatermark`.
Only then does it write the watermark, and a receipt waits for three witnesses to sync it, as before. Judging a witness's evidence moves the watermark too, so that must be cleared before any evidence is replaced.
A takeover and any three answers share a witness that remembers. So no witness ever learns what a copy commits after it has been shut out.

**Why [K22c](bug-k22c-no-witness-remembers.md) is no wider.** The reader's rule is unchanged: any watermark that it lacks, at any witness, costs the slots. Every receipt is still at three witnesses.
The clearing is in the group's log before the receipt leaves, so a replica that has caught up still brings a witness up to the last receipt, even if it reaches no other. All that the witnesses no longer learn is what was never acknowledged.

**Other designs.** None of these was built.

- The later copy could ignore the fourth witness. But a restored group sees just the same if one witness missed the last receipts, two went back to old disks, and the fourth speaks late. That would trade a reported loss for a short release.
- A first round of writes could come before the round that counts. Nobody need ever read what the first round stores, so it can be a round of questions. That is this fix, and it leaves the witnesses as they are.
- A witness could record the size of its log with each write. That fails if the witness is cut off from the ledger too, and a witness that lied about the size could have its own evidence dismissed.
- Each replica could remember for itself what is cleared, which saves the commit. But one that had restarted could then not tell a lone witness of the last receipts, which would widen K22c a little.

**What no design can remove.** The later copy's disks may lack something that the earlier committed *before* the takeover ended, such as an upload that was under way, or a cold start. That is a rollback, and is reported as one, even if no receipt left.
Take a run in which the receipt leaves, and one in which the earlier copy dies just before it would send it. A copy that starts from a backup meets the same witnesses and the same ledger in both. It must report the loss in the first, so it does in the second.

**Tests.** `f13_a_group_that_is_shut_out_costs_nothing_through_a_witness_that_it_still_holds` in `attacks` is the former expected failure, with the same faults and assertions. The planted bug is `uncleared-watermark-written`.
[The model](what-a-watermark-promises.md#the-model) now clears watermarks, and demands that no witness ever hold one that was committed after its copy was shut out.
With the planted bug the test failed. So did the model at its first seed, when it wrote uncleared watermarks. With the fix, 8,000 seeds of each of the model's tests passed,
as did every test of F13, and 60 new seeds of the simulator's deployment, half with `lost-majority`.

Five other planted bugs were regenerated. Of those, only `stale-answers-let-a-close-through` was run again, and its test failed.

**Cost.** Each round of receipts waits for one more round of calls to the witnesses, which sync nothing for it, and for one more commit in the group. So does a close, and a takeover that has judged a loss. This was not timed.
The group's log gains a command, and its snapshot two watermarks. The witnesses' protocol is unchanged.
