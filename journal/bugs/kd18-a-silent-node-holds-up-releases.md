# KD18: after a power cut, a silent node holds up releases

It was known from [the design](../counting-afterwards.md), and is open. `known_issue_kd18_` in `nodes` shows it.

**How it shows.** Every machine restarts, and one node does not return. Receipts go on, but releases wait until it does, or until `tally machine lost`.

**Cause.** Keepers that have restarted cannot vouch for a segment's end, so its sealer lists every store.

**Why no fix is possible within the promise.** Suppose that a batch was acknowledged on stores A and B, and that A and two keepers came back on older disks, while B and the third voter are silent. The sealer hears just what it would if there had been no such batch.
To seal would make a release short in silence, though most stores are good. A timer would only do so later. A Raft group's cold start waits for every member for the same reason.

If all four keepers answer, a wrong seal would take three old keepers and an old store, as in one restore of everything but B. That is no rarer an accident, so the wait stays.

## A second reading
The argument needs a batch that only A and B have. Could a writer avoid that? If each batch were on all three stores, any two would do for a seal, and the silent node would not matter.
But receipts must go on with C down, and with the ledger down too. The writer must then acknowledge on A and B, and has only those two and the keepers to tell that it does so. After the restore, only B remembers.
So the sealer cannot know that every batch reached all three. To seal and mark the hour `unverified` would drop uploads that the promise covers, since only one store has forgotten. One of three must give way: receipts without a node and the ledger, that promise, or releases without B. The last costs only time.

## The two histories
Every process has restarted, B is silent, and A, C and all four keepers show the same end. [No keeper's lineage](nd70-keepers-that-restart-unnoticed.md) reaches a process that the segment names.

| | Before the restart | The right answer |
|---|---|---|
| 1 | Nothing was written beyond that end, and the power failed | Seal there |
| 2 | The ledger and C stopped. One more batch was acknowledged on A and B. Then A and the keepers were put back to just before it | Seal beyond it, since most stores are good |

Only B's disk differs. A writer could log that it is about to do without C, but in the second history the ledger is down, and receipts must go on.
