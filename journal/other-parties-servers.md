# Other parties' servers

Tally calls servers that others run: stock witnesses, a sign-in provider, an account service, and whatever serves a log to an auditor. We compared its calls with the specifications, and with servers that behave as theirs do.

## A name with a silent first address
Tokio tries a name's addresses in turn, and Linux waits two minutes for a silent one. Every call's timeout ended first. With stock witnesses under such a name, the ledger published nothing.

| Option | Verdict |
|---|---|
| `hyper-util`'s `HttpConnector` | It races only IPv6 against IPv4. Within a family it divides one timeout among the addresses, and our attempts outlive their callers' timeouts on purpose |
| `tokio-happy-eyeballs` | It too goes in turn within a family, with no timeout. Read, and not tried |
| `select_ok` over staggered attempts | Six lines, but a refused first address would still cost the whole stagger |
| **`happy-eyeballs`** | It starts the next address after 250 ms or at a refusal, in either family |

`transport::dial` is now the one place where a server connects.

## `Retry-After`
A stock witness that answered 429 with `Retry-After: 600` got 12 requests in 20 seconds. Each caller has a loop of its own, so the wait went into the client: until it ends, a call gets that same answer, and nothing is sent. No loop changed, and `tally status` goes on showing the reason.
A wait is cut to an hour, so that one wrong header cannot take a witness away for good. The account service is heeded only at 503, since its 429 may be about one account.
Tally's own servers are not heeded in this way. Their callers move to another replica at once.

## Refused, and not built
- **Witnesses' ML-DSA-44 keys.** Phones in the field check only Ed25519, and a cosignature would grow from 76 bytes to about 2,400. `tally init` names the kind.
- **Reports signed by a VLEK, masked chip ids, and version 6.** Endorsers vouch for each chip, which a VLEK does not name. We have no genuine report of version 6 to test against. The threat model lists each kind.

## Smaller mismatches
- A provider with only the implicit flow need have no `token_endpoint`. Each sign-in got 503.
- An object store answers 403 for a deleted partial tile. The audit now goes on to the full one, and accuses nobody if that is refused too.
- A gateway must refuse an inner `Expect: 100-continue`.
- An auditor cannot know who holds a key. The audit goes by the names `trial-1` and so on, which `tally init` gives. That informs an honest operator's readers, and catches no dishonest one.
