# DL17: the issuer's keys waited for its register

**Found** by a reading of `0a02a54c`. With a hung disk, or during a long catching up, the clerk's queue fills. The issuer then published no more keys.

**Cause.** Before each publication it waited for room in that queue, to say which runs could be forgotten.

**Fix.** It does not wait. It says the same every five seconds anyway.

**Test.** `keys_go_to_the_ledger_while_the_clerks_queue_is_full`. **Cost:** none.

**Still open** is JN33, which was listed with it. The ledger commits a charge to a quota before its entries, so a crash between the two charges that write twice, until midnight. The other order would let crashes pass the quota.
An exact charge needs the head to name the entries that it has paid for, in a new format. That was not built. `known_issue_jn33_…` shows it.
