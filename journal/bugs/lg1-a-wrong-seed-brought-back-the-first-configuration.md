# LG1, DL1: a wrong `peer_seed` brought back the first configuration

Found by reading `0a02a54c` (DL1), and shown by an independent test of it (LG1).

**How it showed.** One proposer restarted with a bit of its `peer_seed` changed. Within seconds a token that the operator had removed worked again, a later one did not, and offers had the first day's weights.
With the seed changed on all three, that lasted, and `tally status` passed.

**Cause.** The seed is the configuration's key. The history passed over a version that did not decrypt, so the proposer saw a log with no configuration, and logged the one in its file.

**Fix.** A version that names the current one and does not open makes the history unreadable, with its reason: a wrong key, a later format or damage. Only a log with no version at all gets a first one.
A proposer that cannot read the configuration serves none, is not ready, says why, and lets the others lead (`fitness.rs`).
With a wrong key it cannot hear the others either, so to be unfit is not enough: it would be the only candidate that it knows. It therefore never takes the registers once it has seen such a version.

A later version that does open, and names the same predecessor, makes the history readable again. So a deployment that has gone on under a second seed still opens.

**Tests.** `wrong_seed::` in the ledger's `cluster`, with one proposer on an empty disk, and with all three.

**Cost.** With a wrong seed on all three, time stands still until it is put back. The seed cannot be changed. One such proposer on an empty disk outbids the holder once at each of its starts.
