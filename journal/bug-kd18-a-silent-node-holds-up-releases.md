# KD18: after a power cut, a silent node holds up releases

It was known from [the design](counting-afterwards.md), and is open. `known_issue_kd18_` in `nodes` shows it.

**How it shows.** Every machine restarts, and one node does not return. Receipts go on, but releases wait until it does, or until `tally machine lost`.

**Cause.** Keepers that have restarted cannot vouch for a segment's end, so its sealer lists every store.

**Why no fix is possible within the promise.** Suppose that a batch was acknowledged on stores A and B, and that A and two keepers came back on older disks, while B and the third voter are silent. The sealer hears just what it would if there had been no such batch.
To seal would make a release short in silence, though most stores are good. A timer would only do so later. A Raft group's cold start waits for every member for the same reason.

If all four keepers answer, a wrong seal would take three old keepers and an old store, as in one restore of everything but B. That is no rarer an accident, so the wait stays.
