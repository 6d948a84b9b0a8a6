# RS6, JN12, KD8, JN13: revocations waited for the log

**Found by** an independent test of `0a02a54c` (RS6), and by reading its journal. [The first fix](lg7-old-role-tokens-came-back.md) left these cases.

**How they showed.** A front, an issuer or an aggregator that was restored from before a rotation admitted the revoked tokens for good. While two witnesses were down, `tally token revoke`,
`role-tokens switch` and `retire` all failed with no effect. A stolen operator's token then stayed good, and a stolen engineer's worked again when the witnesses came back.

**The cause** was one: a server learnt of revocations only by following the log. That needs a token that the ledger knows, and a quorum to write the entry.

## Options
| Option | Verdict |
|---|---|
| Admit no token until the ledger has answered | A group that restarts while the ledger is down would save nothing |
| Take the ledger's refusal of the server's own token as the sign | After `retire` the ledger cannot prove the old key in TLS, so anyone on the path could switch a server off |
| Have the operator tell every server | One that is down or restored misses it |
| **Every server asks every replica, with no token** | Chosen |

## The fix
Each replica lists the revoked tokens for anyone, and proves the log's key in TLS, which no rotation changes. The list has hashes of hashes, since a token's hash gives a key in TLS.
Every server asks once a second, and the replicas ask each other. At its start a server holds requests with a token until most replicas have answered, or for two seconds.
That replaced the front's and the issuer's own ways of finding revocations in the log.

Revocations only accumulate, so they need no order and no quorum. The commands first give theirs to each replica, which syncs it to its disk, lists it, and logs it when the keepers are back.
An order is void if the log has revoked the operator who gave it. Otherwise a thief could log revocations through a restored replica that was cut off. `switch` goes by a replica's own copy of the configuration,
if none is confirmed in 30 s.

## Cost
Three small requests a second from each server. One that starts while the ledger is silent serves up to two seconds later. A revocation that is not logged yet is lost with the disks of all the replicas that took it,
so the command still fails, and says so.

## Tests
In `commands`: `revoking::` has four, whose names have `old_file_and_no_log` or `two_witnesses_are_down`. `routes::` tries every route of every role, by four methods, with 66 tokens.
It also counts the routes in the source, so one that `routes.txt` lacks fails it.

## What stays open
A restored machine that reaches no replica is in the very state of one that restarts in an outage of the ledger, and that one must serve. So it admits the old tokens until it reaches one (`known_issue_rs6_`).
The log publishes revoked hashes, so whoever controls its network can also pose as the ledger to it.
