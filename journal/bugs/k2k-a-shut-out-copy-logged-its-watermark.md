# K2k: a copy that was shut out logged a watermark, and the later copy took it for a rollback

**How it showed.** On real processes. A copy of a group started with every upload, and took over the register. The earlier copy was then sent an upload, which it committed and could not acknowledge.
When its next watermark was due, it logged that. The later copy lacked it, and reported the hour lost, although every disk was whole and it held every acknowledged upload.

**Cause.** Receipts, closes and keys waited for the witnesses, and watermarks in the ledger did not. So the ledger could show a position that the group had never acknowledged.

**Fix.** Every watermark but a generation's first is logged only once three witnesses hold it (`watermarks::log`). A later start then meets it when it takes over, so the ledger shows it nothing new unless witnesses have forgotten.
A generation also always logs its first watermark before any other, since the witnesses can hold none until then.

**Tests.** `f13_a_group_that_is_shut_out_logs_no_watermark_that_the_later_copy_would_take_for_a_rollback` in `attacks` failed without the fix, and passes with it. The planted bug is `unconfirmed-watermark-logged`.

Since [K2j's fix](k2j-a-key-was-called-unused-at-an-old-watermark.md), K2d's test no longer depends on the witnesses' answers being fresh. It is unchanged, and the planted bug `stale-answers-let-a-close-through` has a new test,
`f13_a_group_that_cannot_hear_that_it_is_shut_out_reports_no_loss_on_the_witnesses_old_word`. Both planted bugs were applied by hand, with two others, and both tests failed.

**Cost.** Each such entry waits for one round of calls to the witnesses. A group that reaches fewer than three logs none, and gives no receipt either.

**What remained.** While two copies ran, the earlier could still move its watermark at a witness that the later had not reached yet. That was K2l, which has since been fixed.

## The attempt to break it

**Run.** What remains was shown on real processes, and is [K2l](k2l-a-shut-out-copy-speaks-through-the-fourth-witness.md). In the model, a start that nothing disturbs always became current, after any history, so the new wait caused no hang there.

**Read only.** While a group reaches fewer than three witnesses, its service does not resume and a takeover does not end, but it could give no receipt then anyway. An enclave's nonce can wait four seconds longer.
K22c's window holds no more uploads than it did. It can stay open for longer: a group that reaches the ledger and not the witnesses no longer logs the watermark of its last receipts.
The test of K2d has the same demands, with its first half moved to `shut_out_unawares`.
