# OP83: a removed triple that a restore brought back held up its releases for ever

Found by an independent test of `aff0fa36`.

**How it showed.** On nodes, the operator's disks were restored from before `tally group remove`. The 27 releases that the shard had drafted stayed `pending`, and the status failed. `release give-up` passed over them, and `group remove`, `machine replace` and `machine lost` each refused.

**Cause.** The commands asked a group of the topology whether it still had a release's numbers, and took no answer for a yes. The log had declared those nodes lost, so their peers refused them, and they could never answer.

**Fix.** The nodes of a triple that the configuration has removed are neither asked nor waited for, just as if the topology lacked them. `tally group remove` then takes them out again. A removed Raft group is still asked, since it can still hand numbers over.

**Cost.** None. **Test.** `restoring::op83_*`, in `commands`.
