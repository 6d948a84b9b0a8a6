# PR5: a slow clock made the audit call an honest log stale

**Found by** an independent test of `7b0cf15e`.

**How it showed.** With one witness two days slow and one fast, `tally audit` failed with `stale`, while it said that three witnesses had just confirmed the checkpoint.

**Cause.** The audit dated a checkpoint by the oldest cosignature of a quorum. That keeps a liar and a witness in the dark from making an old checkpoint look fresh. But it did so even when a quorum had answered the audit itself, which proves more.

**Fix.** If a quorum confirms the checkpoint, its date is the witnessed time, which is the median. The report proposed to drop the check in that case. Then a log that nobody had cosigned for days would have passed.

**What remains.** If a stock witness's clock is slow and another witness is down, no quorum confirms, and the audit still says `stale` beside `undecided`, which names the clock.
A stock witness signs no nonce, so that is byte for byte what an operator would show who hid two days of the log.

**Cost.** None: it asks nobody anything more.

**Test.** `one_slow_clock_does_not_make_stale_a_checkpoint_that_a_quorum_confirms`.
