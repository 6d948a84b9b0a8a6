# K2c: two running copies of a group could release a short hour

**How it showed.** A copy of a group cold-started while the group itself still had a quorum, and both were sent uploads. The first hours were reported lost. A later one was released by whichever copy closed it first,
without the uploads that the other had saved. This was shown on the state machine.

**Cause.** A generation that had been doubted once was taken to have ended, so each copy took [the register](k2-a-rollback-went-unseen.md) back from the other without further doubt.
Two more faults came to light by reading. A close did not wait for the register, so a copy that was shut out could still close a slot in which the other had saved uploads.
And a rollback was taken to cost only the slots that had begun at the cold start, although the old copy can give receipts until the register is taken from it.

**Fix.**

- The ledger orders generations, since each logs its first watermark before it stores any. A generation replaces only an earlier one's watermark at a witness (`State::may_replace`). So once the later copy holds three
  witnesses, the earlier can never reach three again. It does not note the later one as judged, so if it cold-starts, it judges all that the other has done.
- A close moves the watermark, and is logged only once three witnesses hold that. Either the other copy has shut this one out by then, or it will find a watermark that it lacks, and give the slot up.
- A generation that has seen a watermark which it lacks gives up slots only after it has taken over the register, logged one more watermark and read that back. That checkpoint's time bounds the loss. A start that never got so far bounds nothing.
- A start also takes account of any later one that it read in the same update, since the hosts' clocks may have numbered the two the other way round.

The attacks on clones give each clone a register of its own, so they still reach the enclave's defences.

**Tests.** On real processes, `f13_a_group_that_a_running_copy_has_shut_out_gives_no_receipt_and_closes_nothing` in `attacks`. In `aggregator-host`, `f13_of_two_copies_that_run_at_once_only_the_later_gives_receipts`
and the four tests after it. The first takes the place of the test that was expected to fail, which let both copies give receipts without asking a register.
The planted bugs are `earlier-copy-takes-the-register-back` and `close-before-the-watermark`. Each of the six tests failed when a part of the fix was taken out.

**Cost.** The earlier copy refuses uploads until all its replicas are restarted, even if the later one has gone. `tally status` says so, and TallyTooFewWitnesses pages. It does not restart by itself, since two live copies would then take turns to lose hours.
Each close waits for one round of syncs at the witnesses, and an idle group logs one watermark an hour. Recovery from a rollback takes one more entry in the ledger. Snapshots change their format.

## The attempt to break it
A copy that is shut out and cannot hear the witnesses still logged the other's new keys as lost and unused. That was shown on real processes, and is fixed as [K2d](k2d-a-shut-out-copy-closed-the-others-keys.md).
The other runs are on [K22's page](k22-one-forgetful-witness-hid-a-rollback.md). The rest was only read.

- The rewritten test is stricter than the old one. It demands that the earlier copy never gets the register back, that the shared hour is lost, and that a later hour is whole. Its register is a model, and the tests in `attacks` use the real one.
- A copy that starts from empty disks holds no key of the other's, and reports those keys only after it has taken over the register and read a later time.
- A witness that holds a generation which the ledger lacks is taken to hold a later one, and is neither judged nor replaced. A generation writes only after a witnessed checkpoint holds it, so this needs the ledger
  and at least two witnesses to lose their disks together. The log itself does not survive that (P4).
