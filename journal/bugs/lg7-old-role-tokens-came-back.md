# LG7, DL8, JN12, RS6, RS7, RS2, RS15, RS19: old role tokens came back

Found by three independent tests of `0a02a54c`, and by reading it (DL8, JN12).

| Id | How it showed | Cause |
|---|---|---|
| LG7, DL8 | After `tally role-tokens retire`, the old operator's token deleted the ledger's copies of the issuer's register | The check was a layer on some routes, and only the ledger had it |
| JN12 | A replica that had not read the revocation yet could confirm a date for that token. This was only argued | That route did not wait for the log |
| RS6 | `tally machine update` from an old copy had an aggregator obey the old token | It copied tokens unchecked, and aggregators went by their files alone |
| RS7 | `retire` from an old `admin/` revoked the new token for good | It revoked all but the token in `admin/` |
| RS2 | After a restore from before a rotation, no command worked, nor did a new rotation | `switch` read the ledger with the revoked token |
| RS15 | A second `add` and `switch` before `retire` left the first token unrevoked | Each step wrote just two sets of tokens, and dropped any other |
| RS19 | `add` from an old `admin/` gave every server the revoked tokens again | The same |

**Fix.** The check is part of `Callers`, which guards every route of every role, so no route can be left out. `retire` logs the hashes by which each kind of server knew each role, and each server tells its `Callers` what it reads in the log.
A request's body fails once its token is revoked. `retire` refuses unless the folders send what follows from `admin/`, and the running ledger accepts no token that they lack. `add` and `switch` drop no token, so a rotation can start again from an old copy with no outage.

Two folders cannot show by their tokens which is the newer: a machine that has missed a rotation looks just like one that is given an old copy. So each has a serial, in `tokens-serial.txt`.

**Tests.** `revoking::`, in `commands`, on both cores.

**Cost.** A rotation logs 21 entries, and not one. After a restore from before a rotation, fronts and aggregators cannot follow the ledger until the tokens are rotated again, where they used to go on with the retired ones.

**What it does not cover.** A machine whose file and disk are both from before the rotation accepts the old tokens until it has read the revocation, and a front, an issuer or a node then never reads it, since the ledger refuses its own token. [That was mended later](rs6-kd8-revocations-waited-for-the-log.md).
A rotation that `0a02a54c` retired has revoked only the operator's token, and only at the ledger.
