# ND72: commands failed while the keepers were seconds away

Found by an independent test of `c0738741`, in the fix of [LG2](lg2-slow-witnesses.md).

**How it showed.** With two witnesses 2.3 s or 3 s away, `tally build publish` failed six times of six. At 3 s a revocation took effect and was not logged, and witnessed time stood for 53 s after the leader died.

**Cause.** Only the calls to the keepers had learnt to allow for distance. Every wait above them was fixed, and shorter than its work. A command waits for the commit that is under way and then for its own, which takes two round trips if it is charged to a quota.

| Wait | Before | Now |
|---|---|---|
| A replica, for a command's commit | 5 s, or 2 s for an append, after which it was dropped from the queue | The same, and up to 15 s for as long as the keepers confirm a holder |
| The same, for the witnessing | What was left of those 2 s | Four times what the last command took, from 2 s to 15 s |
| The holder's trust in a confirmation | It could lapse within a charged commit | The charge counts as a confirmation |
| A call to a witness, and a round of them | 5 s | Three times its last round trip, from 5 s to 15 s |
| A front, for a file to be charged | 3 s at each replica | It moves on as before, but listens for 15 s more |
| A front, for its entry | 20 s | Ten times its last read of the configuration, from 20 s to 45 s |
| The operator, for any request | It left out the round that checks his token | 10 s more |
| A takeover, before the lead is passed on | 10 s | The same if a peer reaches the keepers within a second, or none is heard, and otherwise 70 s |

To lengthen every limit would have been simpler, but would delay the news of every real outage. Followers could have been told the holder's commit time, but that changes what proposers send each other, and they can time their own commands.

**A wrong guess.** We took the 53 s for the sum of one takeover's round trips. The logs showed five takeovers in 95 s, each cut short after ten so that an equally far proposer could begin again. The one that was left alone took 23 s.

**A regression (ND80).** An independent test of this fix dropped one replica's outgoing calls. It heard no peer, and so no near one, and kept its claim for 70 s while the others waited. A proposer that hears nobody now gives way as before. `nd80_*`, in the ledger's `cluster`, failed until then.

**Cost.** A leader that is cut off gives way a minute later if its peers are all over a second from the keepers. With far keepers a small file can be charged once at each replica, 1 MiB each of the day's 4 GiB. If every replica is frozen, a command fails ten seconds later.

**What remains slow.** For the first ten seconds or so after a line turns slow, its keeper looks silent, and requests are refused as in an outage. Round trips of over three seconds were not tried.

**Tests.** `slow_lines::nd72_*` in `commands` gives each command once, and failed before. `lg2_*` in the ledger's `cluster` had retried its append, and now has one try.
