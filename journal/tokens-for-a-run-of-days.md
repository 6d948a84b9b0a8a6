# A token for a run of days

## The problem
With everything counted, the issuer was the largest part of a check-in. Every phone fetched a token every day, and each fetch took a TLS handshake,
an fsync and an RSA signature: 540 to 775 µs, as [issuing-tokens.md](issuing-tokens.md) measured. Before each fetch the phone also read the ledger, on
a connection of its own. So a phone opened three connections a day, and only one of them carried an upload.

## The options
What ships must be published cryptography from a maintained library. Only the chosen option was built. The costs of the VOPRF are those in
[issuing-tokens.md](issuing-tokens.md), and the rest of this table is argument.

| Option | Verdict |
|---|---|
| Fetch 16 daily RSA tokens in one request | Saves the connections, and leaves 360 µs of signing for each day |
| The same with the VOPRF of RFC 9497 | A key and a proof for each day cost 252 µs to issue and 56 to check. Every enclave would also hold a key that makes tokens |
| Batched Privacy Pass, with one key for 16 tokens | The issuer cannot see what it signs, so an account could spend all 16 on one day |
| Anonymous Rate-Limited Credentials (ARC), with a limit of one for each day | The right shape: one credential, and days that nobody can link. But it is an IETF draft, our search found no maintained Rust library, and every upload would carry a proof of many scalar multiplications, where RSA's check takes 15 µs |
| A token of our own, from X25519 | Cheap and unlinkable, but nobody has reviewed it |
| **One RSA token for a run of days** | Chosen. It needs no new cryptography. The enclave derives each day's nullifier and lot by hashing the token's nonce with the day |

The price is that the enclave sees one pseudonym for a whole run. An honest one keeps nothing that links two days, but a broken one can. ARC would remove
that, and is worth another look when it is a standard with a library.

## How long a run is
The issuer's cost falls as 1/N, and the other two columns rise as N. This is arithmetic, from 700 µs for a fetch.

| Days | Issuer, µs for each check-in | Uploads that a broken enclave links | Mean wait after a reinstall, in days |
|---|---|---|---|
| 1 | 700 | 1 | 3 |
| 4 | 175 | 4 | 5 |
| 8 | 88 | 8 | 9 |
| **16** | **44** | **16** | **17** |
| 32 | 22 | 32 | 33 |

At 16 the issuer first costs less than the aggregators do, and doubling the run again would save under a tenth of the whole check-in. The wait is the cost
that we had not expected to matter. If one phone in a thousand is replaced or reinstalled each day, 1.7% of the fleet is waiting at any time, and totals lack them.
An app could end that wait by deriving the nonce and the blinding from a secret in the account's encrypted backup, since the issuer signs the same
request again. We did not build that.

The length is in the trust configuration, not in offers. Our first plan had each offer name its runs. But then the operator could lengthen a run without
the phones' consent, or name overlapping runs and split the fleet between two keys that are each the only one for their run.

## The phone
- **Runs are the same for all phones**, so a key marks nobody. Runs that began on each phone's own day would have spread the load for free, and cut the
  anonymity set to a sixteenth.
- **Each phone draws a due day** for the next token, so that shared runs bring no herd. The first day of the run before is left out, because phones learn the key during it,
  and so are the last two, which are for retries. The load is flat on the 13 days between.
- **A fetch reads no view.** The phone notes the keys of every offer that it verifies. Only a phone that is new, or has slept through a run, reads the ledger first.
- A key for which no request has been made follows the newest offer. Otherwise one bad offer would lock a phone out for a whole run.
- **The lot is hashed with the day.** With the nonce's own bytes, as before, a phone would have gone to the same group for 16 days, in plain view.

## The register
The register was a hash table in a file, so each token dirtied a page of its own, and on a slow disk the issuer all but stopped. It is now a table in
memory and an append-only log. One write and one sync commit all the requests that came during the last sync. Fetches are 16 times rarer and only two or three runs
are open, so memory is affordable: 579 MB for 40 million accounts in one run. With runs of one day, five are open.

We had no disk of 100 operations a second. We held each `fdatasync` of the real issuer for 100 ms with `strace`, which allows ten operations for each sync,
and offered 800 fetches a second for 10 s. In three runs, on a machine with twice as much work as cores, it signed 7,990, 7,993 and 7,992 of the 8,000.
The p99 was 215 ms, and it made 97 or 98 writes and as many syncs. The few others got no signature, and we did not record why.

Later we had such a disk: a virtual machine's, capped at 100 operations a second, on which an append and a sync took 90 ms. A Python client offered fetches for 10 s at a time, each on
a new connection, and checked every signature. At 600 a second the p99 was 393, 228 and 230 ms, and at 1,000 a second 245, 452 and 308. All 47,885 were signed.

## The check in the enclave
The fastest of 200 rounds of 50, in µs, on a busy Xeon:

| | Exponent 65,537 | Exponent 3 |
|---|---|---|
| AWS-LC, parsing the key each time | 16.6 | 7.7 |
| **AWS-LC, with the key parsed once for each offer** | **14.5** | 5.7 |
| `ring` | 19.1 | 10.4 |
| `graviola` | 14.7 | 6.1 |

No library is faster than the one that we have. An exponent of 3 would save 9 µs, and we know of no attack on it with PSS. We kept 65,537, because FIPS 186 forbids
anything smaller and standard Privacy Pass clients expect it. Intel's multi-buffer library checks eight signatures at once, but it would add C and `unsafe` calls
to the measured binary, and we did not try it.

One profile of an aggregator that was opening batches as fast as it could, for 8 s, shows what is left. RSA with its SHA-384 took 46% of the samples, X25519 and
SHA-256 took 12%, the table of ids 7%, counting 20 jobs 6% and the kernel 6%. So the check is now the largest cost, and it lies inside the library.
