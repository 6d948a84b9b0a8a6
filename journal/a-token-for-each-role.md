# A token for each role

## The problem
One bearer token opened every internal route, and every front and the issuer held it. Those are the machines that face the internet.
Whoever broke into one could log keys and offers, declare slots or machines lost, spend a job's budget on invented numbers, and grant
himself any role in the engineers' API. Privacy never rested on that token, but counting did. Before the change, `commands/roles.rs`
found 259 combinations of a stolen token and a request that were answered and should not have been.

## What we do
Each role has a token, derived from the operator's by HMAC. Each internal route names the roles that it admits
(`transport/src/roles.rs`), and the ledger also checks what is written (`ledger/src/api/permissions.rs`).

Two things would have undone a plain list of tokens.

- **Servers see their callers' tokens.** `tally status` calls every front, so a front would learn the operator's token at the next
  look. A caller therefore sends a token derived for the kind of server that it calls, and a server stores only hashes.
- **Fronts give the directory back** to a ledger that has lost its disks, and the directory holds the API's grants and the groups'
  addresses. A front that may do that may grant anything. The ledger now hands the directory out with an HMAC under a key from its own
  configuration, and takes back only copies that carry one. The directory only grows, so replaying an old copy adds nothing new.
  A front can no longer merge copies into one, so it keeps each that no other includes.

## Options
These were weighed on paper.

| Option | Verdict |
|---|---|
| Mutual TLS between servers | It would also protect the links, and name each machine. It adds certificates to the measured binary's host port and TLS to every batch. It is the next step if the private network cannot be trusted |
| A random token for each pair of roles | The same protection, with a dozen secrets to keep in `admin/` for adding a group |
| Sign each change to the directory as its author | The ledger would keep a list of signed changes instead of their merge. One tag on the whole is less code |
| Only the operator restores the directory | A ledger that lost its disks would accept revoked tokens and offer retired jobs until someone came |

## Limits
- A token belongs to a role and not to a machine. One aggregator's host can log a `close` for another group's key, and can replay to
  other aggregators what the operator, the ledger and the fronts sent it.
- A front still does harm within its role. It can drop uploads, read releases, publish builds and models, and create and retire jobs.
  It can [no longer](bugs/k1-any-watermark-was-believed.md) lose slots with a false watermark.

## Later: rotation
At first tokens could not be changed without making every configuration again. A server now keeps a set of hashes, so it can accept two
generations at once, and `tally role-tokens` changes them in three rolling restarts. Two restarts would do if a caller fell back to its old
token after a 401, but that puts a retry into every client, the measured one included, to save one step of a rare procedure.

## What each token allowed once nodes were the only core

| Token | Kept in | At the ledger | At an aggregator |
|---|---|---|---|
| Front | `front.toml` | Read the log, the configuration, blobs and status. Store blobs. Log builds, endorsements, models and jobs. Retire jobs. After an upgrade from 0.1, bring its own settings and the first schema, once | Deliver uploads, and say that phones can reach it. Read status, and which releases are unpublished |
| Issuer | `issuer.toml` | Read the log and the configuration. Publish the issuer's keys, and say which seed and which `accounts` are its newest. Write its register at the keepers, with a key that no rotation changes. Ask another issuer for its lines | |
| Aggregator | `node.json` | Read the log, the configuration and published builds. Log closes, releases, segments' records and nonces. Store releases | |
| Ledger | `ledger.toml` | | Ask for keys and chips. Read its copy of the log |
| Monitor | `metrics.token` | Read metrics, as at fronts and the issuer | Read metrics |
| Operator | `admin/` alone | Anything | Anything |

Only aggregators' hosts can sign a watermark.
