# What a review of the aggregator changed

**A charged release whose draft was lost stayed pending for ever.** Only its coordinator can know. A timeout at the
front would call a slow group lost, and a new kind of entry would need every reader of the log to learn it. So it uses
`close`: a coordinator that sees its release charged for numbers that it does not hold has been rolled back, and
logs those slots, and its open ones, as lost. The front says `lost` if the blob is missing and the coordinator's own
key is lost in that range. The cost is that other releases over those slots are given up too, and that a forged
`release` entry looks like a rollback. The operator could already do as much by logging `lost`.

**`lost` was not final.** A draft made before the loss could still be charged. Such an entry now has no effect.

**A rogue partial was an oracle, free of charge.** A draft's size follows from the uploads that its partials claim. The
operator's own build could claim none, yet put every cohort one short of the gate. Whether the draft then fitted
depended on the target's upload, and the failure was logged. Each partial is now checked alone, before any sum.

**`unused` could hide uploads.** If the ledger called a slot unused in which the key's holder had saved uploads, the
release went out without them. The holder now answers with `lost`.

**Two ways to wait for ever.** The whole unread log went into one Raft command, which has a size limit, so a new
group could never have followed a long log; it now goes in pages. And the leader looked for releases only when
entries arrived, although time alone, or a late piece of an old draft, can make one due; it now looks every second.

Each of 21 defences was then taken out in turn, and at least one test failed each time.

**Left open.** A partial over 1 GiB, or a release over the 64 MiB of a blob, is retried for ever; only a sparse job at
the scale of the whole fleet gets there. The host may have a group mint any number of keys. Both were
closed later: see `bounds.md`.
