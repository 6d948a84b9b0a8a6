# K8i: a start that was cut short could outrank the next, and stop tokens

**How it showed.** The issuer dies while it starts, when only one of the ledger's replicas has heard its term. It starts again with an earlier clock, while that replica's copy is out of reach.
The replica comes back and refuses it. When two witnesses then went down, no token was given, though all the replicas were up.

**Cause.** It came with the fix of [K8h](k8h-two-issuers-give-two-tokens.md). Only the clock put a new term above one that no keeper in reach had heard, and an issuer that serves never raises its term.

**Fix.** The issuer syncs each term to its own disk before it uses it, and starts above the one that it finds there.

**Test.** `issuing::a_start_that_was_cut_short_leaves_no_keeper_refusing_the_next_whatever_the_clock_says`, in `commands`, timed out without the fix and passes with it.

**Cost.** The issuer replaces a small file, `term`, at each start. If its disk is lost as well, the fix of [K8j](k8j-another-issuers-unfinished-start-stops-tokens.md) takes that keeper back.

## The attempt to break it

Nothing was found on one disk. The same fault from another disk was still open, and is fixed: [K8j](k8j-another-issuers-unfinished-start-stops-tokens.md).

**Run.** All of `issuing::`. **Only read.** No term is sent before it is synced, a damaged `term` counts as lost, and two copies of one disk draw different terms.

The changed test with bad disks is stricter than before. It used to accept any failure of an issuer that it had killed, and now demands a 503 from one that runs.
