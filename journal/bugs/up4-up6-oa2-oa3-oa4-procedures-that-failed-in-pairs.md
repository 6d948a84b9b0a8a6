# UP4, UP6, OA2, OA3, OA4: procedures that failed in pairs

**Found by** independent tests of `7b0cf15e`.

| | How it showed | Cause | Fix |
|---|---|---|---|
| UP4 | `release give-up` failed for all jobs once one listed its readers | It always asked with the engineer's token | It asks with a publisher's, or the one that it is given. It also asks the topology's fronts, since a name in `public/` may stand for any one |
| UP6 | After a restore with revoked tokens, `migrate` and `role-tokens switch` each needed the other | `migrate` tried only the present token | It tries the added one too, by the same code as `switch` |
| OA2 | `machine update` from an earlier copy dropped a third issuer, which allowed second tokens | Only a rotation raised the number by which an old copy is told | Adding an issuer raises it too, by one. We first raised it to the time, and a second reading found that a copy from before a rotation could then outrank the machine |
| OA3 | Tokens could not be rotated while a lost node, or a standby that was gone, was in the topology | `switch` demanded an answer from all | It passes over nodes that are declared lost, and issuers that no other lists. A command to remove an issuer was not needed |
| OA4 | A new standby lacked the company's certificate, and was ready | `add-issuer` replaced the whole list | It keeps the operator's entries. Without their files the standby does not start, and says which it lacks |

**Cost.** None that we know of.

**Tests.** `releases_are_given_up_without_an_engineers_token_…`, the last two of `revoking`, and `standbys` in `ops/deployment`.
