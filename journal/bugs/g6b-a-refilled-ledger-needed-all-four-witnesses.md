# G6b: a refilled ledger could not go on with three witnesses

**How it showed.** One witness was away with entries that had never been signed, and others were signed in their place. The ledger then lost its disks while another
witness was down. It took its log back, and signed nothing more, though three witnesses were up.

**Cause.** Since [G6](g6-a-restored-ledger-signed-twice.md), such entries give way only when the ledger says that it has signed for others. It said so only of what it had published, and a refill forgets that.

**Fix.** The ledger also counts any checkpoint of its log that a witness has shown it. The log's own signature is on that.

**Tests.** `f10_a_refilled_ledger_goes_on_with_three_witnesses_though_one_keeps_entries_that_lost` in `ledger`.

**Cost.** None.

## The attempt to break it

A second review attacked it by reading, and ran nothing. The size that now counts as settled comes only from a checkpoint that the log signed and still holds, so a witness cannot raise it, and a witness still never drops entries that it has cosigned. It found no fault.
