# A proposer was ready without its blobs

Found by reading, in the search for the cause of SG1, where nodes had the same rule.

**How it showed.** A blob was stored on two proposers of three. One of those came back on an empty disk while the other was down, copied the third, and was ready. The blob then had one copy, and the manual allowed that disk to go next.

**Cause.** A proposer counted its own empty disk towards the majority that it had to copy.

**Fix.** It serves as soon as before, but is ready only once it has copied every other proposer. It also asks a peer again after two seconds, since a call that died with the peer's machine took 30 s to fail.

**Test.** `a_wiped_proposer_is_not_ready_while_a_blobs_only_other_copy_is_away`, in the ledger's `cluster`.

**Cost.** A proposer that restarts beside a dead one is not ready until that returns or is replaced.
