# OP8: a replaced proposer outbid its replacement

Found by an independent test of `0a02a54c`.

**How it showed.** A ledger machine that had been replaced at a new address booted while its replacement led. There were 8 takeovers in ten seconds, and the old machine then stayed ready.

**Cause.** A proposer only dials out. Its peers named its own rank as the holder, which it took for a vacancy.

**Fix.** Before each takeover, and every five seconds, a proposer has its peers dial its address. If they find only another process, it does not lead, is not ready, and says why.
A process id in the news would need no call, but `0a02a54c` could not read such news during an upgrade.

**Test.** `sick_peers::a_machine_that_was_replaced_stands_down_and_says_so`, in the ledger's `cluster`.

**Cost.** Two round trips before a takeover, or half a second for a proposer that cannot be dialled.

## The rest
The old machine still copied the log and the blobs. By reading, it would also store a blob for a caller with its old address, and count its own disk as one of the two. Now it copies nothing and refuses such callers, from when it knows, which can take five seconds.
The test is `sick_peers::op8_*`.
