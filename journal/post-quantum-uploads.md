# Post-quantum uploads

**The problem.** Uploads were sealed with X25519 alone, and they pass through the operator's fronts. He could record them all and wait for a quantum
computer. Erasing a day's key does not help, since the public key is in the ledger for good. The links between aggregators, which carry that key and
the counts, preferred a hybrid exchange but did not insist on one.

**What we ship.** HPKE with MLKEM768-X25519 (X-Wing, KEM 0x647a). Aggregators offer each other no other key exchange than X25519MLKEM768.
We allowed ourselves 25 µs more of the servers' CPU for each check-in.

## Which ML-KEM

AWS-LC was linked already, so we expected to use it. We timed three libraries in one small program, which was not kept: one key, 200 ciphertexts, and the
median of 41 rounds, three times over, on an EPYC with AVX-512 that was about a third busy.

| Library | Decapsulation, µs | Takes a seed | Notes |
|---|---|---|---|
| `aws-lc-rs` 1.20 | 15.7 to 16.0 | No | Checks the key's hash and expands its matrix again at every call |
| `libcrux-ml-kem` 0.0.13 | 16.9 to 17.2 | Yes | Formally verified |
| The same, with an unpacked key | 8.6 to 8.7 | Yes | One type of key for each instruction set, so the caller must choose |
| **RustCrypto's `ml-kem` 0.3.8** | **7.4 to 7.7** | Yes | Keeps the expanded matrix with the key. Not independently audited |

We had included the last only as the slow baseline. An aggregator uses one key all day, so keeping its matrix saves half the work.

Seeds mattered as much. X-Wing's secret key is 32 bytes, which is what Raft and the sealed files held already, and its vectors need a seeded key and seeded
encapsulation. `aws-lc-rs` offers neither. We would have needed `unsafe` calls to an experimental C interface, or a secret of 2,432 bytes that no published vector could test.

The price is an unaudited library in the measured binary. If it is wrong, X25519 still stands. The tests compare it with AWS-LC's in both directions,
and `make oblivious` follows a marked ciphertext through it.

The `x-wing` and `hpke` crates were left for the tests, because they compute each X25519 alone, and [ours are batched](x25519-in-batches.md). The combination itself is one SHA3-256.

## What it costs

We ran `bd68ad8` and `434fa7a` in turn, four times each, on an otherwise idle EPYC virtual machine without AVX-512 IFMA. The deployment was the default one, on two cores, and
every check-in was saved. The figures are µs of CPU for each check-in, over all servers.

| `tally bench` | Before | After | Medians | The aggregators | The front |
|---|---|---|---|---|---|
| `--mode direct --rate 3000` | 553, 480, 436, 495 | 574, 521, 540, 507 | **+43** | 105 to 128 | 12 to 15 |
| `--mode pooled --rate 8000` | 232, 196, 199, 222 | 244, 203, 227, 222 | **+14** | 78 to 92 | 6 to 7 |

Taken as they are, the direct runs miss the 25 µs. But the machine's own speed drifted by more than that: the issuer, whose code and traffic are the same in both, took from 75 to 99 µs.
Scaling each run by its issuer's time gives **+8 µs direct and +20 pooled**. We believe that the cost is 15 to 20 µs, nearly all in the aggregator, but these runs do not prove that it is under 25.
The relay's part did not change by more than its noise.

Two things are unexplained. Opening alone went from about 15.5 µs to 27 in two timings, and to between 42 and 47 in the other six. And the pooled p99, with the cores nearly full, rose
from between 63 and 97 ms to between 103 and 167. The load generator was no busier: it keeps each key's expanded matrix too.

An upload grows by 1,088 bytes and a key entry by 1,186. The leader opens uploads before Raft sees them, so the log and the followers carry nothing more.
A view used to include the offer's keys if there were at most two. Two would now take a phone past 7 KB, so it includes a key only if it is the only one.

## What did not have to change

- **Ids and receipts** come from HPKE's exporter, and so from both secrets. They would be unsafe if someone could change an upload's bytes and keep its
  secret, and ML-KEM's decryption does correct small changes. But decapsulation encrypts again and compares, so any change gives another secret. A test flips every bit of an upload.
- **A key's name** is still its X25519 half. The quote covers both halves, and the catalog ignores a second key of the same name with other terms.
- **Oblivious HTTP** stays classical. It wraps an upload that is sealed already, and a hybrid there would cost a phone another 2.3 KB.

## How we know that it is the published scheme

The draft's three vectors pass. The `hpke` crate opens what we seal, and the reverse. It shares our ML-KEM, so uploads are also sealed by the HPKE of Python's
`cryptography`, which shares nothing, and a real cluster counts them. That HPKE has no exporter and `pyhpke` has no X-Wing, so the Python phone joins the one's ML-KEM to the other's key schedule.
