# K22e: anything that answered 404 passed for a witness that had been heard

**How it showed.** On real processes, with the faults of [K22b](k22b-two-empty-registers-hid-a-rollback.md). The address of the one witness that knew led to another server, which answered 404. The restored group gave a receipt in the hour that it had left short.

**Cause.** That answer was taken to mean a witness that is not Tally's own program, and keeps no register. It is not signed, and a wrong address or a proxy can give it.

**Fix.** Only the operator can now say so, by giving that witness the address `none` in `aggregator-host.json`.

**Test.** `f13_a_stranger_that_knows_of_no_register_does_not_pass_for_the_fourth_witness` in `accidents` failed without the fix, and passes with it.

**Cost.** A deployment with such a witness needs that setting to start a group again after two of its other witnesses have lost their disks. [The operator's guide](../../docs/runbook.md#tallytoofewwitnesses) says so.

## The attempt to break it

**By running.** `f13_a_group_does_not_wait_for_a_witness_whose_address_is_none` in `accidents` follows the operator's guide. Two witnesses lose their registers, and a server that answers 404 stands for the fourth.
The group waits, and names that witness. Once its address is `none` and the replicas have restarted, the group gives receipts, and the hour is released whole. Nothing was found.
