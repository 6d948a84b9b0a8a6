# Endorsements

**The problem.** A phone sent to any build the moment it was logged. Attack A1 ended by logging a tampered build and seeing the phone
upload to it, and we had called that a pass: "logging exposes; it does not prevent". Forty million phones upload within a day, so by the time that anyone has
read the log, the counts are gone. Now two of three other parties must have signed first. The rule was simple to state. The decisions were
about its cost, since a check-in has 7 KB and three round trips, and post-quantum keys and real quotes were about to take most of that.

**One list for each endorser, or one entry for each subject?** Chips are endorsed too, and a phone picks another group's key every day. With an entry for
each subject, an offer would name two endorsements for every group, and a phone would fetch two on most days. With one list for each endorser, an offer
names two in all, however many groups there are. A list grows by 33 bytes a subject.

**In the offer, or named by it?** Copying the endorsements into each offer would need no inclusion proof and no cache. But every check-in would carry
them, and the relay would send those bytes 40 million times a day. Naming them costs 65 bytes in a view. A phone keeps them with its jobs, and checks
each signature once.

**Weekly renewals would have been weekly downloads.** The obvious planner names each endorser's newest entry. Ours keeps naming the same ones until they have
five days left, so a phone fetches each endorser's word about every five weeks. The first version replaced both on the same day, since trial endorsers sign
together. That day's check-in carried two entries with their proofs, so now the planner replaces one a day.

That made a second problem. A view includes an entry if it was logged after the phone's last checkpoint. An endorsement is logged up to a week before an offer
first names it, so no view included it, and every phone paid a fourth round trip on that day. A checkpoint's size gives a rough date, because each day's first offer
is logged when the day before begins. A view now includes an endorsement for every phone that may last have read an offer without it.

**Only what the offer names counts.** A phone could also count endorsements that it remembers. Then an offer that names none would pass on returning
phones and fail on new ones, and the operator could sort phones by which earlier offers they had seen (A40). What is left is that apps with different
endorsers accept different offers, which tells him a phone's version of the app, as its limits already could.

**A first day as well as a last.** "At most 45 days" could be checked against today alone. A year-long endorsement would then be refused for 320 days and
accepted for the last 45, and whether an entry is valid would depend on when it is read. With a first day, its length is a property of the entry.

**Trial endorsers are not processes.** Three more processes would have been in every test cluster, every count of nodes and every status table, and would have had to
keep up with clocks that jump 400 days. Renewal is a pure function of the log and a key, so the ledger's planner does it for trial keys, in the same step as it
plans offers. It renews and never endorses: the first signature comes from `tally build publish`, through the same route that a real endorser uses. So a
build that is merely logged is refused even in a trial deployment, and the demo's cheat is a real one.

**The endorser names the commit.** The first sketch of `tally endorse` took a measurement, and built whatever commit the log gave for it. That would run the
operator's choice of build script beside the endorser's key, and would let an endorser sign without having chosen what to read.

**The ledger offers nothing that phones would refuse.** This matters most in an upgrade. The new build becomes a reader of the old groups' keys, so an
eager planner would have stopped every phone until the endorsers had signed. The price is that endorsers who withdraw from an old build stop collection, for as long as that build coordinates a
release that is still open. We left that to the operator, who can retire those jobs. The alternative was to give up their releases without asking.

**Moving between deployments** had never been tried. A phone given a new `trust.toml` kept its old checkpoint, and would have refused the new log for ever. The
only cure was to delete its files, which also reset its day and its meter. It now forgets the old log and keeps those two (A41).
