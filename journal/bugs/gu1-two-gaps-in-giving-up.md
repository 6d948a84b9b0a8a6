# GU1, GU2: two gaps in giving up

**Found by** an independent reading of the fixes of [JN15](jn15-one-section-stopped-a-shard.md) and [K23](k23-lost-and-then-served.md). Both were then reproduced.

## GU1: a slot that ends the enclave could not be given up
**How it showed.** Each enclave had too little memory for one section. The first node that tried to count it exited, and so would the others at every start. `tally group give-up` needs every node to run, and to say that it has failed.

**Fix.** An enclave that ends while it counts is started again inside its node, which then reports the slot. It tries that slot only every ten minutes, so that it gives receipts meanwhile.
A note on the disk was the other way. It would have been one more format, and would have outlived a mended program.

**Test.** `stalls::a_slot_that_ends_every_enclave_*` in `nodes`, which failed before. **Cost.** If an enclave is killed during a count, other nodes must do that count for ten minutes.
An enclave that ends while it seals a checkpoint or drafts a release still ends its node.

That test then failed in a run of CI at `3e39904f`. The logs show that all three enclaves had run out of memory, the last of them just before the command succeeded. The test looked at once, and still found one among its host's children. It now waits until they are gone.

## GU2: `tally release give-up` overlooked a replica that was cut off
**How it showed.** One replica of the ledger had the only copy of a release, and answered the operator but not its fellows. The command logged the release as lost.

**Cause.** It checked that every replica answers, and then asked any one which numbers are missing. That one speaks only for the fellows that it reaches.

**Fix.** It asks each. **Test.** `releases::a_release_is_not_given_up_*` in `accidents`, which failed before. **Cost.** None.
