# K2h: a close had the same mark in two histories

**How it showed.** On the state machine. A leader that was cut off wrote an upload and a close, and committed neither. The next leader saved another upload, and was then sent the same close, as `Replica::propose` does after a change of leader.
The group went back to the first leader's disk. It saw the rollback, and still released the hour without the acknowledged upload, and with no mark of loss. This was not tried on real processes.

**Cause.** A group in doubt keeps the slots whose close the ledger confirms, and it knew a close by its mark and its number of uploads. The proposer drew the mark, so it named a command, and one command can be in two logs.
It takes a rollback to such a disk, and the same number of uploads in both.

**Fix.** The mark is a hash of that random value and of the watermark at which the close is applied (`State::close`). Since [K2f](k2f-uncommitted-batches-hid-a-rollback.md), a watermark names one history.

**Tests.** `f13_a_close_that_was_proposed_again_vouches_only_for_the_log_in_which_it_was_committed` in `aggregator-host` failed without the fix, and passes with it. So does [the model](../retired/what-a-watermark-promises.md). The planted bug is `one-mark-for-two-histories`.

**Cost.** One hash for each close. No format changes.

## The attempt to break it

The planted bug was applied by hand, beside others, and its test failed. The rest was only read, and nothing was found. Two logs that reach one watermark have the same commands up to it, whether both, one or neither was committed, and a close that freezes a slot always moves the watermark.
A close that a later generation inherits keeps its mark, and that generation gives the slot up if it lacks a receipt. No existing test was changed by the fix.
