# K22f: a replica that was behind refilled empty registers with an old watermark

**How it showed.** On real processes, with the faults of [K22b](k22b-two-empty-registers-hid-a-rollback.md). One replica had been frozen while the uploads were saved, and woke when two witnesses came back with empty disks.
The group was then restored. It did not wait for the fourth witness, and gave a receipt in the hour that it had left short.

**Cause.** Every replica keeps the witnesses up to date, and an empty register took any write. So a replica that was behind turned two empty disks, which a cold start survives, into two old ones, which it does not.
A replica that outlived the cold start could do the same with an old answer, and could count a witness as blank that had since stored receipts.

**Fix.** Each write names the watermark that it expects to replace, and an empty register refuses such a write with 409. Before a replica writes to a register that may be empty, it catches up with a quorum of its group (`Replica::barrier`).
While a register holds a watermark that it may not replace, it only asks. A blank answer counts only for the generation that asked.

**Tests.** `f13_a_replica_that_is_behind_does_not_refill_empty_registers_with_an_old_watermark` in `accidents` failed without the fix, and passes with it. The planted bug is `stale-replica-refills-a-register`.
The parts have `an_empty_register_refuses_a_write_that_names_a_watermark_to_replace` in `witness`, and `a_witness_that_was_blank_for_an_earlier_generation_has_not_been_heard` in `aggregator-host`.

**Cost.** The witnesses' protocol gains one refusal. A process's first write to each witness waits for one round trip to its leader, and a group without a quorum refills no witness.

**What it left.** A second running copy of the group has a quorum of its own, and a write can be held up after the replica has caught up. Either could still put an old watermark in an empty register, which is [K22g](k22g-a-late-write-refilled-a-register.md).

**Other runs.** With this fix, K22d's and K22e's, the tests of F13 in `accidents` and `attacks` passed, as did 60 new seeds of the simulator's deployment, half with `lost-majority`.

## The attempt to break it

**By running.** Both cases that it left were reproduced on real processes, and are fixed as K22g. This page's test now starts the first witness too before the replica wakes, since K22g's rule alone would otherwise stop that replica. Its assertions are unchanged. A second reader agreed, and [saw the test catch the planted bug](k22g-a-late-write-refilled-a-register.md#the-attempt-to-break-it).

**By reading.** The 409 is not signed, but it only makes a replica forget what it had heard and ask again. `docs/protocol.md`, `outside/` and `promises/` neither describe nor speak the witnesses' `POST /watermark`, so they need no change.
The comment on the client's `write_watermark` still said that an empty register takes any write, and is corrected. No existing test's expectation was changed.
