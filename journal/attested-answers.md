# Attested answers

**The problem.** Attack A25 logged a `release` entry for invented numbers, and engineers were served them. The test said so, and passed.

**What is quoted.** A quote in the `release` entry would let every reader of the log ignore forged charges. We did not do that. Two builds that disagreed on
which entry is the first valid one could each release a draw of noise, and privacy would then rest on the verifier. So the ledger charges exactly the entries that it charged before,
and the quote is in the blob. A forger still destroys a release, as he could anyway, but nobody believes him.

**The blob's hash covers a quote of the blob.** The ledger is charged for the hash before the numbers may be looked at, so it is computed by a SHA-256 that hides the
message's length (P8). With the quote in front of the rows, we would have needed two such passes over up to 64 MiB. With the quote behind them, one pass does: the hasher's
state after the rows is finished once for the quote's data, and once more with the quote appended. The chip sees only a salted hash.

**The keys are a digest.** A list of them has no bound, since a long release over many groups has thousands, and a release must have a size that is known beforehand.

**Too large.** That answer used to be a constant hash, which anyone could log. It is now a quoted release with no rows. The ledger's alert needs to know
without reading blobs, so the entry repeats the flag, and readers check that the two agree.

**Who checks.** The front checks every release, which stops whoever has only an aggregator host's token or the ledger's disk. It cannot stop the operator, since the front is his.
So the command line takes only raw releases and labels them itself, and builds exports from those. It could have replayed the whole log for each command,
as `tally audit release` does, but that grows with the deployment's age. It checks the quote and the endorsements alone. That is enough for origin, because an endorsed build
lets out only what it coordinated and what was charged.

The console was harder, since its scripts came from the front and could draw anything. `tally console` already ran on the engineer's machine, as a proxy. It now serves the pages from its own
binary, and answers the routes for jobs and numbers with the command line's code. The first version checked only the numbers, so a front could still list one job's true releases under another's name. A console opened at a front's own address still trusts that front, and the manual says so.

**A trap in the front's cache.** It remembered good releases by the hash of their blob. A forged entry can name another release's genuine blob, so it now remembers the entry's id.
A25 tries that, with six other forgeries.

**The auditor and the witnesses.** The operator chose which checkpoint an auditor saw, and could hide 36 hours. The auditor now first asks each witness for its last checkpoint, under a
nonce. If three are ahead of what is shown, the audit fails. If two are, a lying third would make a quorum, but a ledger that can reach only two looks the same, so there is no verdict.
