# The roofline of a check-in

These measurements came before the tuning of the relay, the enclave and the issuer, and chose its order. They compare `259f7c71`, the tuned tree `6e780f4e` that [never landed](the-refused-work.md),
and a prototype. [One loop for many connections](one-loop-for-many-connections.md) has each of the prototype's changes alone, and what was built from it.

The machine was a virtual EPYC (Zen 4), with four server cores. Its host took up to 11% of their time in the runs shown, so costs are probably a fifth too high. Trials lasted 10 to 20 s.

## Marginal and fixed costs
Each cell has the µs for one more check-in, and then the fixed ms a second, from one run at each of two rates. Repeats differed by up to 7%.

| | `259f7c71` | `6e780f4e` | Prototype |
|---|---|---|---|
| Rates | 1,500; 4,000 | 2,000; 6,000 | 3,000; 11,000 |
| Relay | 294; 141 | 240; 70 | 120; 106 |
| Enclaves | 59; 11 | 45; 13 | 35; 13 |
| Issuer | 50; 124 | 38; 58 | 33; 76 |
| Nodes' hosts | 15; 110 | 17; 88 | 13; 131 |
| Front | 7; 30 | 7; 29 | 7; 36 |
| Keepers and ledger | 5; 320 | 6; 117 | 4; 141 |
| **All** | **430; 736** | **353; 375** | **212; 503** |

## The limit
The roofline adds up each operation's quickest time alone, and the kernel's floor for a connection. Its small figures are reckoned. All are in µs.

| | `6e780f4e`, 6,000 a second | Prototype, 12,000 | Roofline, AVX-512 | Roofline, AVX2 |
|---|---|---|---|---|
| The relay's kernel | 93 | 73 | 44 | 44 |
| Its X25519 and ML-KEM | 33 | 22 | 18 | 35 |
| Its P-256 | 24 | 5 | 4 | 18 |
| Its hashes and AES | 20 | 9 | 6 | 6 |
| Its allocation and copying | 50 | 7 | 0 | 0 |
| Its rustls, HTTP and runtime | 44 | 9 | 1 | 1 |
| The enclaves' decryption | 26 | 17 | 12 | 27 |
| Their check of the token | 10 | 10 | 9 | 19 |
| Their copies, socket and counting | 15 | 12 | 4 | 4 |
| A sixteenth of the issuer's signature | 25 | 22 | 15 | 50 |
| A sixteenth of its connection | 23 | 21 | 5 | 7 |
| Hosts, and three durable copies | 37 | 24 | 5 | 5 |
| Front, keepers and ledger | 36 | 24 | 1 | 1 |
| **All** | **436** | **255** | **124** | **217** |

A p99 under 100 ms holds until the cores are about 75% busy. So 6,000 a second for each core is the roofline itself, and 4,500 cannot be had without AVX-512.

**A wrong guess.** An earlier estimate of 205 to 245 µs had been our target. Its phones did not pause, which hid 28 µs. It left out the issuer's copies, and it ran on Zen 5, where a token's check takes 4.5 µs and not 9.

## What made the prototype's p99
Medians and p99s, in ms.

| Rate | A bundle waits to fill | Decryption | Storing and committing | The whole check-in |
|---|---|---|---|---|
| 3,000 | 32, 48 | 4, 11 | 4, 19 | 49, 82 |
| 11,000 | 24, 57 | 8, 40 | 7, 33 | 100, 483 |

A wait of 15 ms did not help at 11,000, where each of the relay's loops was 70% busy and spent 23% waiting for a core.
The host outweighed every setting: two like runs had a p99 of 74 ms when it took 0.5% of the time, and 134 ms when it took 4.7%.

## Designs that were not built
The savings are reckoned, at 12,000 a second.

| Design | µs saved | Why not |
|---|---|---|
| Relays call nodes directly | 9 | They would need the front's choosing and hedging |
| Memory shared by host and enclave | 4 | It adds measured code |
| Decrypting each upload only once | 1 | Counting undoes only a symmetric seal |
| MACs for keepers; less polling | 1; 3 | Failover would be slower |
| Tokens for 32 days | 18, or 38 with AVX2 | It has [a page of its own](how-long-a-token-lasts.md) |
| An RSA exponent of 3 | 2, or 12 with AVX2 | FIPS 186 and standard clients forbid it |
| VOPRF tokens | A loss | The library's check takes 56 µs, and enclaves could mint tokens |
| Fetching tokens on the check-in's connection | 20 | It would link the account to the upload |
| Kernel TLS | A loss | A connection has only four records after its handshake |
| Stores tell the keepers what they have synced | None, but 70 ms across regions | It needs new model checks, and two round trips met the aim |

Reno in place of BBR, and rounds of 6 ms, each moved the relay by no more than runs differ. A second thread for its loop cost 14 µs more.
