# Where the fixed costs go

**Problem.** About 736 ms of each second went on work that did not grow with the load, and the witnesses alone took over 200. We guessed that it was polling and needless signatures.

**That guess was wrong.** A profile had no peak: signatures were 8% of a witness, and the kernel half. So we counted every call that a server made, at 2,000 check-ins a second with hours of 10 s.

| Calls a second | What for |
|---|---|
| 293 | The issuer's copies of its register, at three of the ledger's replicas and four witnesses |
| 174 | 24 batches: each goes to a node, two other stores and four keepers |
| 83 | The ledger's commits, its cosignatures, and its replicas' news of each other |
| 52 | Probes of stores, keepers and nodes, by which a failure is found in time |
| 22 | The ledger's probes, which come 360 times as often as on a real clock |
| 70 | Following the log, revocations, blobs' names and the rest |

A call that wakes a cold process and syncs a file costs its server about 400 µs, and one that syncs nothing about half that. So **the fixed costs are commits**, and only fewer commits cut them much.
The issuer now makes one for many requests, on the register. All the true polling together is about 40 ms a second, or 4 µs of a check-in at capacity, and most of it is what makes failover quick. We left it.

## What did not help

These are µs for each check-in, from one run each at 1,500 a second, on two busy cores.

| Tried | Before | After | Verdict |
|---|---|---|---|
| One worker thread in a witness, in place of four | 86 | 75 | The relay, which it could not affect, fell by 8% in the same run. And strangers' handshakes would then queue in front of votes |
| The same in the ledger | 82 | 73 | Likewise |
| Polling only the ledger's task that was woken, in place of all thirteen | 22 | 23 | No gain |
