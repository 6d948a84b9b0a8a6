# Mechanisms that are gone

These pages describe designs that Tally no longer has. They keep the options, the numbers and the wrong guesses.
Commit `2163fe1d` is the last with Raft. [The journal's index](../README.md) has the decisions that still hold.

## Raft groups
Aggregators were replicas of one Raft log. [Segments](../segments.md) and [counting afterwards](../counting-afterwards.md) replaced that, and [one page](../deleting-raft.md) compares the two.

- [The write-ahead log and checkpoints](write-ahead-log.md)
- [Restarts and cold start](restarts-and-cold-start.md)
- [A cut that moves, and a step that nobody answers](a-cut-that-moves.md)
- [A killed leader is noticed by its closed connections](failover.md)
- [A failed sync and the page cache](a-failed-sync-and-the-page-cache.md)
- [A model that calls the real decisions](model-checking.md)
- [What a batch costs a group, and what makes it late](rounds.md)
- [A late leader's batches go to its followers](relieving-the-leader.md)
- [Telling a slow group from a dead replica](slow-disks.md)
- [Bounding the pause in applying uploads](bounding-the-pause.md)
- [What a review of the aggregator changed](aggregator-review.md)
- [A keyring that is older than its log](a-keyring-older-than-its-log.md)
- [Two cores side by side](two-cores-side-by-side.md)

## Watermarks and cold starts
A Raft group noticed that its disks were old by a watermark at the witnesses. Nodes now commit each segment's end to [the register](../register.md).

- [A restored group must prove that its view of the ledger is fresh](rollback-detection.md)
- [What a watermark promises](what-a-watermark-promises.md)
- [A cold start consults the witnesses](a-cold-start-consults-the-witnesses.md)
- [One rollback costs slots once](one-rollback-costs-slots-once.md)
- [A slot's grace counts only time in service](grace-counts-time-in-service.md)

## The ledger on Raft
[The ledger without Raft](../the-ledger-without-raft.md) replaced these.

- [The ledger reads blobs from its checkpoint](blobs-on-disk.md)
- [A ledger that lost its disks takes the log back from its witnesses, and releases from the fronts](refilling-the-ledger.md)

## Figures and checks of Raft groups
[The benchmarks](../../docs/benchmarks.md) have today's figures, and [the checks of the promises](../promise-checks.md) today's runs.

- [Earlier fault runs](earlier-fault-runs.md)
- [An independent check under faults](an-independent-fault-check.md)
- [The fault check before the split](the-fault-check-before-the-split.md)
- [The fault check of `1fee673`](the-fault-check-of-1fee673.md)
- [The checks of the promises before release 0.1](promise-checks-of-0.1.md)
- [Both cores under stress, at `259f7c71`](the-stress-review.md)

## Described beside what replaced them
- The issuer's own quorums: see [the issuer on the register](../the-issuer-on-the-register.md).
- The importer of Raft's ledger: see [the ledger without Raft](../the-ledger-without-raft.md) and [deleting Raft](../deleting-raft.md).
