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

## Handshakes under overload
Each vote on its way to a keeper takes a connection, so a keeper that falls behind is sent handshakes. This is the register's `cost::of_a_vote`, twice each, on twelve shared cores. Each writer proposes 100 times a second.

| Votes on their way | 30 writers: median wait | 100 writers: commits a second |
|---|---|---|
| 32 | 396 and 416 ms | 0 and 3 |
| **8** | 45 and 31 ms | 9,323 and 9,096 |

With eight, a vote for a far keeper may have to wait for a free place. That cost was not measured.

## The issuer's tags
Their key followed from the issuer's first tokens, so a lying witness that had captured all four could forge lines. It now follows from the tokens that never travel without TLS.
Keepers still hold lines with the old tags, so `retire` sets `old_tags_before` to a day whose run the issuer cannot have opened yet. The old key is good only for earlier runs.

## Tests
- `commands` `links::` captures every link of a new deployment through a check-in and a release, on each core. It finds only TLS records, no token and no release. **It was not run without the fix.**
- `commands` `released::to_tls::` rotates the stored deployments of both releases. Plain text and the old tokens are taken before, and refused after. In between, `tally status` names each witness that still takes them.
- `tools/upgrade/rehearse.py` has passed from all six starts, and each counted all 9,660 uploads once. `0.1-tls` failed at first: the script waited for a status that the changelog says will fail, and the load ended meanwhile.

Four existing tests failed. For two the product was mended: a foreign witness, and `tally machine update` for a folder with no `witness.toml`. The other two expected a key or a refusal that TLS had changed.
Three more checks had gone blind, and only reading found them: a flood of requests for keys and a burst at witnesses were refused for their plain text, and the search of links for a phone's counts saw only TLS.
Each proxy or impostor that reads a link now has the key of the server that it stands for. An independent test found [five more bugs](op50-what-tls-broke.md).

No test rotates an older deployment whose keepers run alone.
