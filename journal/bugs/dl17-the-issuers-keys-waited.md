# DL17: the issuer's keys waited for its register

**Found** by a reading of `0a02a54c`. With a hung disk, or during a long catching up, the clerk's queue fills. The issuer then published no more keys.

**Cause.** Before each publication it waited for room in that queue, to say which runs could be forgotten.

**Fix.** It does not wait. It says the same every five seconds anyway.

**Test.** `keys_go_to_the_ledger_while_the_clerks_queue_is_full`. **Cost:** none.

**Still open** is JN33, which was listed with it. The ledger commits a charge to a quota before its entries, so a crash between the two charges that write twice, until midnight. The other order would let crashes pass the quota.
An exact charge needs the head to name the entries that it has paid for, in a new format. That was not built. `known_issue_jn33_…` shows it.

## A fix for JN33 that was taken out again

| Option | Why not |
|---|---|
| Charge after the write | Crashes could pass the quota |
| Work the charges out from the log | It does not say which entries a front sent, and has no blobs |
| A second version of the head, with a list of what is paid for | Proposers send each other the head, so two releases could not run together, and no upgrade could be undone |
| The same list, in the first version (`1d8f1d5e`) | It worked, for the last 64 writes and 2.5 KB of the head. But it stored each hash as the account of an endorser that does not exist, and sent a blob's hash in a query string. Every later release would have had to read that, to save a few bytes of one day's quota after a crash |

The list belongs in the head's next version, whenever something else needs one.
