# IS2, IS3, RR4, UP3, UP5: phones got no token beside a healthy issuer

**Found by** an independent test of `7b0cf15e`.

| | How it showed | Cause | Fix |
|---|---|---|---|
| IS2 | Of three issuers, one forwarded for ever to a holder whose disk hung, and stayed ready | Any 200 counted as the holder's answer, even with no verdict | An answer that judges nothing is a failure, so the next issuer is asked. One whose disk hangs no longer says that it holds the register |
| IS3 | With syncs of 2.1 s at the holder, the standby refused all 246 requests | A forwarded line had 2 s, and waited for the call before its own | It has the 5 s of the holder's own phones, and calls overlap. The more are under way, the longer the next waits, so there are at most about fourteen |
| RR4 | A holder that could dial out and not be dialled was never replaced | A standby judged it only by its heartbeats | A standby that cannot reach the holder counts only real lines as signs of life |
| UP5 | A standby with revoked tokens took over, and refused its healthy peer for ever | The same, and it took over though it could sign nothing | The same. An issuer with peers also leaves the register alone until it has read the ledger |
| UP3 | The only issuer stopped when it was told of a standby that was down | Alone, it had noted no keepers' processes, which looked as if all had restarted | It always watches them. Alone, it notes them only on its own disk, so that no standby takes over before the first knows of it |

**Taking turns.** Two idle issuers that cannot reach each other would take the register from each other for ever, and both pass for ready. So one that was outbid does not doubt the holder until it has reached one again.
We first meant a standby to take over only while phones wait at it. But it is not ready then, so a load balancer sends it none.

**Cost.** When the link between two idle issuers is cut, the register changes hands once. `a_standby_that_cannot_reach_the_holder_…` now expects that, and still demands that the one which stands by is not ready.
A lone issuer makes one call a second to each keeper.

**Tests.** `peers::tests` for the first two, and `issuing::sick_holders` for the others.
