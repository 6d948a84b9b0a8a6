# ND2: replacing a triple's machines one by one lost the open hours

An independent test of `0a02a54c` found it.

**How it showed.** Each machine in turn was stopped, declared lost, replaced and started. `tally status` passed after each, and 100 s went by. The hour's 30 saved uploads were reported lost.

**Cause.** A replacement has a new number, so no open segment names it, and repair rightly copies an open segment only to named stores. It was ready with none of what its predecessor had confirmed. Nothing sealed those
segments either: peers wait for a minute of failed probes, and had stopped probing the old number. So each replacement took a copy away, and added none.

**Fix.** Every segment that names a lost store is ended. Anyone seals a lost node's own at once. A live writer opens another, and if it does not, others seal its segment as they do one below the floor. No node of the triple is ready
until those seals are logged, and a starting node copies only after that. An opening that is still gathering stores begins again when the triple changes, since too few of the old ones may be left.

We did not let the replacement copy the open segment instead. A sealer lists only the named stores, so the copy would not have counted, and making it count would change what an `Open` means.

**Test.** `refilling::nd2_*`, with a real deployment's waits. Without the fix its release was `lost`.

**Cost.** A replacement needs the ledger and three keepers before it is ready, as it did for its first segment.
