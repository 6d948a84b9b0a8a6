# Stores vouch for a seal

**How it showed.** The four keepers and one node lost power together. The open hour was marked `unverified`, although the other two nodes never stopped, and between them had every saved batch.
A false mark is a wrong answer. [Lineage](sealers-accept-lineage.md) cannot help, since keepers that restart together copy nobody who has kept running.

**Decision.** A store says with its list whether it has the segment *at first hand*: this very process took the first batch from the opener, and has lost no batch since. A sealer logs no mark if every quorum of the named stores has such a list.
Nothing else about sealing changes, and nothing is stored.

| How a process knows that it is older than the segment | Verdict |
|---|---|
| It was given the first batch | Unsafe. A refill gives that to a store whose disk was just emptied, and by the same route |
| Its own `Open` precedes the segment's in the log | Safe, but nodes open at about the same moment, so half the segments would have no witness |
| The `Open` names the stores' processes | Safe in any network, but it changes the ledger's records |
| The writer tells each store, after the `Open`, which process had answered | Safe too, and one more kind of call |
| **The opener's put says that it is the opener's** | Built. An earlier release ignores the query, and never vouches |

The last rests on one fact. The opener sends nothing more to a store once that has answered, and bytes that were sent on a connection can reach only the process that took it.
A running copy's puts are passed on by the ledger, which breaks that, so they never say that they are an opener's.

**Checks.** The random schedules already demanded that a seal with no mark holds every saved batch, whatever was forgotten. In 120 of them, stores now vouch for 630 seals that keepers could not, and none is short.
With a sealer that is content with one firsthand list of three, the schedules fail.

**What stays marked.** Three keepers restart together, and two of the triple's processes are younger than the segment. A segment lasts an hour at most. If all of those stopped together, no evidence can tell that from a restore.
If the nodes restarted in turn, their refills are a lineage that we do not record.

**What is not mended.** While the ledger can publish nothing, three keepers that restart together still stop receipts. A firsthand store says what was saved, and not that nobody has fenced the segment.
[The design for that](where-nodes-seemed-worse.md#clocks) has every sealer tell the stores first, and so is unsafe while any node runs an earlier release.
