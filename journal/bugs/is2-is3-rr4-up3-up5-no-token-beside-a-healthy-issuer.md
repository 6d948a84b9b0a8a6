# IS2, IS3, RR4, UP3, UP5: phones got no token beside a healthy issuer

**Found by** an independent test of `7b0cf15e`.

| | How it showed | Cause | Fix |
|---|---|---|---|
| IS2 | Of three issuers, one forwarded for ever to a holder whose disk hung, and stayed ready | Any 200 counted as the holder's answer, even with no verdict | An answer that judges nothing is a failure, so the next issuer is asked. One whose disk hangs no longer says that it holds the register |
| IS3 | With syncs of 2.1 s at the holder, the standby refused all 246 requests | A forwarded line had 2 s, and waited for the call before its own | It has the 5 s of the holder's own phones, and calls overlap. The more are under way, the longer the next waits, so there are at most about fourteen |
| RR4 | A holder that could dial out and not be dialled was never replaced | A standby judged it only by its heartbeats | **None. The attempt below was taken back** |
| UP5 | A standby with revoked tokens took over, and refused its healthy peer for ever | The same, and it took over though it could sign nothing | An issuer with peers leaves the register alone until it has read the ledger |
| UP3 | The only issuer stopped when it was told of a standby that was down | Alone, it had noted no keepers' processes, which looked as if all had restarted | It always watches them. Alone, it notes them only on its own disk, so that no standby takes over before the first knows of it |

**The attempt at RR4** is in `365ad76b`. A standby that could not reach the holder counted only real lines as signs of life. Two idle issuers that cannot reach each other would take the register from each other for ever, and both pass for ready. So one that was outbid does not doubt the holder until it has reached one again.
We first meant a standby to take over only while phones wait at it. But it is not ready then, so a load balancer sends it none.

An independent test of `93e048dd` then showed that this turns a fault of the standby alone into an outage (FF1). One behind a closed firewall took the register in a lull, and the healthy holder, being outbid, never doubted it: 0 tokens of 119.
That is likelier than RR4, so the rule was taken out again. The next thing to try is to let an outbid issuer doubt once phones have waited at it while no line was committed.

**Cost.** A standby whose own syncs take 2.1 s refuses a fifth of its phones, and stays ready (FF6, from the same test). A phone can wait for three of its syncs. The fix that causes it stays, since it prevents second tokens.
A lone issuer makes one call a second to each keeper.

**Tests.** `peers::tests` for the first two, and `issuing::sick_holders` for the others.
