# Issuing tokens

Each of 40 million accounts is to get one token a day, which the issuer cannot recognise later.
[spending-tokens.md](spending-tokens.md) is the other half. Daily tokens and the register in a file were later replaced: see
[tokens-for-a-run-of-days.md](tokens-for-a-run-of-days.md). All figures here are from a shared Xeon with AVX-512 IFMA.

## Which type
One pinned core, release build, µs, the median of five rounds of 0.2 s. Client is blinding and finishing.

| | Check | Issue | Client | Request, answer, token in bytes |
|---|---|---|---|---|
| **Blind RSA 2048, AWS-LC** | **25** (21 to 30) | **360** | | 259, 256, 354 |
| The same, `blind-rsa-signatures` 0.18 | 62 | 2,070 | **610** | |
| VOPRF ristretto255, `voprf` 0.5 | 56 | 252 | 373 | 35, 96, 162 |
| VOPRF P-384, `voprf` 0.5 | 974 | 3,263 | 5,332 | 52, 145, 146 |

The check is on the path that matters, and RSA's is the cheapest. It also needs no secret: with a VOPRF every aggregator would hold
a key that makes tokens, and the measured binary would gain a library. Ristretto255 would save 192 bytes an upload, and is not a type of
RFC 9578.

`blind-rsa-signatures` signs with the `rsa` crate, which has a timing advisory (RUSTSEC-2023-0071), and an issuer is the ideal target:
it signs chosen numbers for anyone with an account. So only phones use that library, for public operations. The issuer calls AWS-LC's raw RSA
through `aws-lc-sys`, since `aws-lc-rs` does not wrap it. That costs one file with `unsafe`, and is nearly six times faster. We had assumed that it
signs any number below the modulus; a test showed that it refuses 0, so that is now turned away before it costs the account its token.

## Keys from a seed
Keys must be on the ledger a week ahead, outlast the issuer's disk, and never be made twice for a day. We did not build these:

- *Random keys in the data folder* are lost with it, and a week of published keys with them.
- *A year's keys made by `tally init`* take half a minute (87 ms each), and run out.
- *Random keys, encrypted and kept by the ledger,* need a seed anyway, and a second store to be right.

So a day's primes are the first two in a stream of HMACs of the seed and the day. The price is our own few lines to put a key together from its
primes, with AWS-LC's arithmetic, which then checks it. A separate program in Python gave the same modulus, and a test pins it. A stolen
seed gives all later keys, so the configuration takes several, and a new one takes over once the published days have passed.

## The register
Five days are open at once. In memory, 32 bytes for each account and day would be 6.4 GB, and a log to replay at each start. But the
issuer takes some 460 requests a second, and each waits for an fsync anyway. So a day is a hash table in a file, in levels that grow
fourfold, in which a line never moves. There is nothing to recover, and a day is dropped by deleting its file. We did not try an embedded database.

One run that entered 40 million accounts, on a very busy machine: 18 µs each without syncs, 1,565 MB of disk (the file is sparse, and 5.7 GB long), 2 MB
of memory, and 4 ms to open again. Every 97th account was asked for again, and answered rightly. At that size, one line and its sync took 2.9 ms, and 32 lines
3.9 ms. The file was in the kernel's cache throughout; a cold disk was not measured.

The issuer is not replicated. Phones fetch ahead, so it can be down for a day, and what a lost disk allows is small: one more token for each account
and open day. A test kills it under racing requests. None cuts its power, so that the fsync is in the right place is shown only by reading.

## Tokens for the benchmark
A day's tokens take four core-hours to sign, and are bound to their deployment, so they cannot be kept from one fresh cluster to the next.
The benchmark instead puts a key of its own on the ledger, whose modulus is 32 primes of 64 bits. Whoever checks sees an ordinary 2,048-bit key.
The generator signs as it seals: it filled a group with 41.6 million real uploads and tokens in under ten minutes.

| One run each, with other work on the machine | |
|---|---|
| `pooled`, one server core, at the capacity found | 11,387/s; 77.6 µs over a floor of 64.8: **1.20** |
| The same at 10,000/s, with the disk busy (p99 180 ms) | 100.4 µs over 64.5: **1.56** |
| Then with tokens off (p99 126 ms) | 61.2 µs over 43.6: 1.40 |
| The real issuer, for each token | 539 to 556 µs, which is a quarter of a core for 40 million a day |
| A replica with 41.6 million spent tokens, and as many ids open, across a checkpoint | **2,220 MB** |

## In the fleet
At first every simulated phone fetched three days' tokens, as a new phone does. In a short run all phones are new, so the issuer showed 2,003 µs for each
check-in. They now ask only for days that the run reaches, and it shows 775, handshake included (both in the tests' build).

We ran twelve fault seeds at once on cores that were already full. Every promise held, but only 2% to 27% of the check-ins were acknowledged, with the simulator
seconds behind, and `tools/fault-campaign` still said that they passed. Alone, seed 2002 acknowledged 98.2%, and 99.8% with tokens off. Read that figure before believing a campaign.
