# TLS between servers

## The problem
Release 0.1 sent role tokens and released numbers in plain HTTP, and its manual said to use a private network. A search for every client and listener gave this list.

| Link | In 0.1 |
|---|---|
| Phones, relays, probes and engineers to fronts, relays and the issuer; Raft; proposers to each other; stock witnesses | TLS |
| Fronts, aggregators and the issuer to the ledger; fronts and the ledger to aggregators; nodes to stores | Plain, with a role's token |
| The ledger, aggregators and the issuer to witnesses and keepers; witnesses' reports and keepers' joins; auditors | Plain, with a token for that server or none |
| Hosts asking for keys and partials | A pass in plain text, and then the enclaves' own TLS |
| The operator's commands, and Prometheus | Plain, with a token |
| The issuer to an account service with no `ca_pem` | Plain, with phones' credentials |

## Whose keys
**A private authority, with a certificate for each machine**, is the usual answer, and was not built. Every command that adds a machine would have to issue one, an upgrade would have to carry files to every machine
before its restart, other companies' witnesses would need certificates from the operator, and a stolen machine would need revocation as well as the rotation of tokens that exists.

**Keys that follow from what machines already hold** need none of that. Everyone knows a witness's or keeper's Ed25519 key, so that is its key in TLS. Each of the operator's servers has the hash of each token that it expects,
and each caller can work out the hash of its own. So the server derives a key from each hash, and the caller names its key by SNI. Only then is the token sent. A client certificate would prove no more than the token does, and Prometheus
and curl would need one too.

The price is that a caller can derive the server's key too. A front that was broken into, with control of the network, can pose as the ledger to other fronts, though not to any other role. A role's machines were one party already.
A machine that is lost keeps its keys until the tokens are rotated. The hosts' shared key, and the log's tokens at witnesses, cannot be rotated.

Raw public keys (RFC 7250) would be simpler, but Prometheus cannot check them. So each key signs its own certificate, and a client trusts a root made from the public key alone: nobody checks a root's signature. That needs no
verifier of our own, and Go, OpenSSL and rustls all accept it. Certificates run from 1975 to 4096, so no test clock matters.

A relay has no token. We first derived its status port's key from the operator's, and a test then showed that a rotation now needed relays to restart. It has a seed of its own instead.

## Old and new side by side
A server tells TLS by the first byte, so no port changes. The hard part is when a caller stops falling back.

| Option | Why not |
|---|---|
| Remember each address that has spoken TLS | A lost disk forgets, going back breaks, and a server never learns when to refuse |
| A flag in the logged configuration | It would be read over the very link that it protects |
| **Mark the tokens** | Chosen |

A new token begins with `tls-`, as does all that is derived from it, and whoever holds one neither sends nor takes plain text. An old one falls back if the answer is not TLS, which a network can force. But that token has crossed the
network in the clear, so an eavesdropper could derive the servers' keys from it anyway. It must be rotated, and the rotation ends the fallback, with no state to lose. That costs three more rounds of restarts.
Witnesses hold no role's token, so they have a setting, which the rotation writes. Calls about registers never fall back, since 0.1 had none.

That rule missed one port. 0.1's port for keys and partials gives a handshake no answer at all, and hangs up. So the first aggregator to be upgraded dialled its peers about 40 times a second, and was not ready until a new host led the group.
The rehearsal passed all the same, and we did not find out why. An upgrade by hand, with a clock at real speed, showed it. On that port a hang-up now counts as "not TLS" too, and the aggregator is ready within a second or two.

An old copy of a folder could undo all this through `tally machine update`, as it could any rotation. Settings do not show their age, and a count of changes can be outrun by repeating a command in the old copy. So a folder lists a random name
for each change, and an update must extend that list.

## What it costs
These are from the test profile, on three cores of a machine with a load of about 170, run in turn. They show proportions only. TLS replaced the registers' HMACs.

| | Plain | TLS |
|---|---|---|
| An idle deployment, ms a second, one run | 71.6 | 69.8 |
| A vote at one keeper, at 75 a second, µs | 280, 281, 299 | 312, 307, 315 |
| Its four calls at the writer | 461, 474, 494 | 520, 532, 532 |
| A vote at one keeper, at 300 a second | 223, 208, 204 | 190, 194, 235 |

Connections last, so handshakes are rare. We guessed that they did not matter, and were wrong under overload. A writer sent each keeper up to 32 votes at once, each on its own connection. With 100 writers on one thread that is 12,800 handshakes,
whose calls timed out and began again: nothing was committed, where plain HTTP had managed 2,700 to 6,000 a second. The window is now 8. With 30 writers the median wait fell from 0.9 and 2.6 s to 0.12 s.
With 100, one run committed 2,478 a second and another nothing in its 4 s, so the collapse is further off but not gone. Letting only one call at a time dial an address might end it. That was not built, since a dial that hangs in a partition would then hold up the rest.

A call that is cancelled closes its connection too. Each of a node's waiting tasks asked every other node what it was doing, and dropped the other calls at the first yes. A backlog in a fault run led us to that, though we did not show it to be the cause.
Tasks now share one call to each node, which runs to its end.

The rehearsal of the upgrade first rotated the tokens under load. Phones got 9,659 receipts for 9,660 uploads, with one `closed`. But 0.1's judge reads the ledger with the old operator's token, so it could not judge that run. The rotation now comes after it.

## A call that is given up keeps its connection
The outside check's rush delays a front's links by a second. Over plain HTTP a batch still came back within the front's 1.5 s. With TLS a new connection took longer than that, and each call that timed out closed its own. So the front
stayed cut off for as long as the delay lasted, with 140 releases overdue. Longer timeouts would only have moved the cliff. A handshake or an exchange whose caller has gone now runs on for up to 5 s, at most 256 for a client, and its connection joins the pool
(`lib/transport/src/lingering.rs`). A request that still waited for its handshake is not sent.

**A second reading**, by a model that ran nothing, found the handshake sound, and no way for a `tls-` token to leave in plain text; but at `e104465d` the issuer's token at keepers, which 0.1 sent in plain text and no rotation changes, could delete its chunks or fill their space.
