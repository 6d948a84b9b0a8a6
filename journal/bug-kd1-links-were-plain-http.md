# KD1, JO1, JN3: links between servers were plain HTTP

**Found by** an independent review of `0a02a54c`, from its code and its threat model.

**How it showed.** Role tokens, the log's and the issuer's tokens, and released numbers crossed the network in the clear, even to other parties' witnesses.
So did phones' credentials, to an account service with no `ca_pem`. **The cause** was the design: the manual asked for a private network.

## The fix
Each server proves, in TLS 1.3, a key that its caller can work out from what it holds already (`lib/transport/src/tls.rs`). Only then is it sent a token. A private authority was the
alternative, but every command that adds a machine would have to issue a certificate, and an upgrade would have to carry files round before any restart.

| Server | Proves | The caller shows |
|---|---|---|
| Ledger, aggregator, status ports of front and issuer | A key derived from the hash of the caller's token | That token |
| Witness, keeper | Its own Ed25519 key | The log's, the issuer's or a register's token |
| A host's port for keys and partials | A key derived from the hosts' secret | A pass |
| A relay's status port | `status_seed` | Nothing |
| An account service that is not on loopback | A certificate under `ca_pem` or the machine's authorities | A phone's credential |

A server tells TLS by the first byte, so no port changes. New role tokens begin with `tls-`, and their holders neither send nor take plain text, but for reads that need no token.
Older tokens fall back where the other end has no TLS, and `tally status` says so. They have been seen on the network and must be rotated anyway, so the rotation ends the fall back:
`add` lists keepers' and relays' keys, `switch` gives the issuer its `keeper_credentials`, and `retire` writes `plain_text = "refused"` for witnesses and keepers.

An earlier implementation took only `a628eab1` for released. This one differs:
- Calls about registers keep their HMACs and fall back like any other, as do keepers that run alone, since `0a02a54c` has both.
- The log's and the issuer's tokens at keepers are signatures that no rotation changed, so an old capture could still delete the issuer's lines. Each has a second version, which
  never travels without TLS, and a keeper that refuses plain text refuses the first. The hosts' pass has two versions likewise.
- The ledger's `/status` gave fronts the hash of the operator's token, from which a key in TLS follows. It gives a hash of that hash.
- A fourth witness that is not Tally's own cannot prove its key in TLS. The ledger is told of it in `stock_witnesses`.

## Cost
Three more rounds of restarts for an older deployment. Auditors need this release to read a `witnesses.toml` that has `plain_text`. A handshake or a call whose caller has given up runs on
for up to 5 s, so that a slow link keeps its connections (`lingering.rs`). Speed was not measured.

## Tests
These passed, the first two before and after the other fixes of the time were merged:
- `commands` `links::` captures every link of a new deployment through a check-in and a release, on each core. It finds only TLS records, no token and no release. **It was not run without the fix.**
- `commands` `released::to_tls::` rotates the stored deployments of both releases. Plain text and the old tokens are taken before, and refused after.
- `tools/upgrade/rehearse.py 0a02a54c-segments` (old and new programs side by side, before those merges) and `0a02a54c-raft-tls` (the upgrade and then the rotation), both under load.
  Each counted all 9,660 uploads once.
- `lib/transport`'s `tls`, the register's `routes::`, the keeper's `registers`, and `ops/deployment`'s `init`.
- In `commands`: `revoking`, `roles`, `outsiders`, `true_status`, `monitoring`, and those of `mishaps` that name an update or a token. In `attacks`: `ledger`, `leaks`, `watermarks` and six of `clones`.
  Two of `accidents` `rollbacks`, two of `stock_witnesses`, the ledger's `liars` and `sick_peers`, and the issuer's `accounts`.
- Clippy. It and most of these ran before the last merge. After that, only the build, `to_tls` on Raft, the two updates and the two of `stock_witnesses` did. That merge also changed `rehearse.py`.

Two existing tests failed at first, and the product was mended: the foreign witness, and `tally machine update` for a folder with no `witness.toml`. No test is known to fail.

Changed tests: each proxy or impostor that reads a link has the key of the server that it stands for. A seat with another keeper's address gives `Stranger`, where it gave `wrong_token`.

## Left
- **All other tests have not been run**: the rest of `commands`, `attacks` and `accidents`, `nodes`, `fleet`, the ledger's others, the witness's, the simulator, other unit tests,
  `outside`, `promises`, `fuzz` and `tools/lint/run`. A test that calls a server with `Client::plain` and a token needs `Client::holding`. One that stands for a server needs `serve_as` and `Deployment::identity`.
- The rehearsals `0.1`, `0.1-tls`, `0a02a54c-raft` and `0a02a54c-segments-tls` have not been run. No test rotates an older deployment whose keepers run alone.
- `tally status` does not say whether another party's witness still tolerates plain text.
- The key of the issuer's tags follows from its first tokens, and cannot change. A lying witness that captured all four before the rotation can forge tags.
- The earlier implementation saw handshakes collapse with 100 writers and 32 votes in flight to each keeper, and lowered that to 8. That was neither taken nor measured again.
