# OP4: on nodes, an upgrade could not be taken back

ND7 is the same bug. Two independent tests of `0a02a54c` found it.

**How it showed.** With no tokens, `tally upgrade B` and then `tally upgrade A` hung, while phones went on sealing to B. `tally build retire B` then stopped all uploads for 40 hours.

**Cause.** Both builds were readers of the day's keys. A was asked for a key with those readers, and found that B's logged key fitted. It waited for its peers to give it that one, which no enclave of A can hold.

**Fix.** A build looks only at its own logged keys.

We left the guard of `retire` as it is, although it accepts the retired build's own key for a shard's. The configuration names another build only once most of each triple runs it, and that build now does draw a key.
With tokens a stricter guard would refuse to retire a broken build for two days.

**Test.** `builds::op4_*`, in `ops/cli/tests/nodes`. **Cost.** None.
