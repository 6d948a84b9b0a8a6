# K2d: a copy that was shut out could still close the other copy's keys

**How it showed.** On real processes, a group was cut off from the witnesses but not from the ledger. A copy of it started, [took over the register](k2c-two-running-twins.md) and made a new upload key.
The earlier copy read that key in the ledger, found that it did not hold it, and logged it as gone. So a group with whole disks lost its slots, and would have lost each new key in the same way.
By reading, a release could also have been short: a slot that is logged as `unused` is left out of its releases, and the later copy learns of that only while it can follow the ledger.

**Cause.** A close waited until three witnesses were known to hold the watermark, and that knowledge never expired. Only the freezing of a slot moves the watermark. A close that says `lost` or `unused` does not,
so it went out at once on answers from before the cut.

**Fix.** Before it logs any close, the leader asks the witnesses again, and only the answers to those calls count (`Register::confirm`). Receipts need no change, since each batch moves the watermark.

**Test.** `f13_a_group_that_cannot_hear_that_it_is_shut_out_gives_up_nothing_of_the_later_copy` in `attacks` failed without the fix, and passes with it. It also demands that the later copy releases the hour whole.
The planted bug is `stale-answers-let-a-close-through`.

**Cost.** Each attempt to log closes waits for one round of calls to the witnesses. A group that reaches fewer than three cannot report a loss until it reaches them.

## The attempt to break it

Its test was run again, and passes. The fix checks and then acts, so the attack held a close up between the two, on real processes. That gave a short release, which is fixed as [K2e](k2e-a-late-close-left-uploads-out.md).

The rest was only read. `confirm` counts only calls that began after it did, and the closes are chosen before that. A late `lost` cannot make a release short, and the log refuses a charge that follows it, so nothing that was called lost is served.
The log charges a range once, whichever copy asks. No existing test was changed by the fix.

A copy that is shut out still makes a key if the ledger asks it for one, and the later copy then logs that key as gone. That can cost slots, which are reported lost, for as long as the ledger is left to dial both copies. It gives no wrong numbers.
