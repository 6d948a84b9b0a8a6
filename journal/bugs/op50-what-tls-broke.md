# OP50 to OP53, OP55: what TLS and its upgrade broke

**Found by** an independent test of `63cddcec`.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| OP51 | With another party's `tally relay` at the topology's address, the status failed and tokens could not be rotated | The operator demanded a key that the party is never given | A relay's status and metrics are read in plain HTTP if its port has no TLS, and both commands say so | `another_partys_relay_may_take_` |
| OP52 | A front whose clock said 1970 could call nobody | Certificates began in 1975, the library's default | They begin in 1970 | `a_certificate_is_good_by_any_clock_` |
| OP53 | An upgrade by the changelog stopped the issuer | The steps to TLS were filed under the last release | They are under "Unreleased" | None |
| OP55 | `tally witness join` erased a peer's `none` | It kept only two settings of the earlier file | It keeps those marks | `joining_again_keeps_` |
| OP50 | A ledger replica with an old file admitted the roles' tokens that `0a02a54c` had retired, even after another rotation | That release revoked only the operator's, and then forgot the others | A server refuses all its file's tokens once every operator's there is revoked | `the_ledger_refuses_every_token_that_follows_` |

**Cost.** Whoever controls the operator's network can forge a relay's status. That port takes no token, and shows nothing secret. To have the party make a key was the other way, but the manual says that the operator need not be told.

**What stays open.** The other roles know the operator by other hashes, which `0a02a54c` never logged and nobody has kept (`known_issue_op50_`). They could refuse all callers when the ledger does not know their own token.
But one replica with an old file could then stop every server in the middle of a rotation.
