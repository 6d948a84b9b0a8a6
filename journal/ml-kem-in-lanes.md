# ML-KEM for a round's handshakes at once

**Problem.** Each phone's handshake needs one encapsulation to a key that the server has never seen. A profile of the relay gave that 25 µs of each check-in.
Most of it is Keccak: 44 permutations, which hash the key and expand its matrix.

| Option | Verdict |
|---|---|
| Another library | libcrux [took 20.1 µs](what-is-left-in-a-check-in.md#what-did-not-help) where AWS-LC took 13.7. Both do one operation at a time, and the nine permutations that hash a key must follow one another |
| One operation in each lane of AVX-512 (`6e780f4e`) | It did nothing on other processors |
| **The same, written once over either kind of vector** | Chosen: `lib/key-exchange`. The transforms need no shuffles, and read much as the standard does. Each kind supplies its instructions' names, a transposition and the rejection of samples |

## What it gains alone

`cargo run --release -p key-exchange --example encapsulating` gives the quickest of 500 tries, in µs for each key.

| Keys at once | AWS-LC | 1 | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|---|
| AVX2, on a quiet Zen 3 | 13.4 | 49 | 24 | 12.3 | 9.2 | **7.6** | 7.5 |
| AVX2, on a busy Zen 5 | 16.2 | 42 | 21 | 10.9 | 8.5 | **7.2** | 7.1 |
| AVX-512, on that Zen 5 | 16.2 | 54 | 27 | 14.1 | 6.1 | 4.4 | **3.9** |

So fewer than four keys go to AWS-LC. The roofline for AVX2 is about 16,000 cycles for a key: 13,000 for Keccak, at 190 instructions a round and four a cycle, and 3,000 for the arithmetic.

## Why we believe it

It holds no lasting key, each secret is used once, and X25519 stands behind it. Uploads are sealed apart from TLS. Each check is made on both kinds of vector.

| Check | Result |
|---|---|
| Wycheproof's vectors, and the 10,000 accumulated ones that Go publishes | Equal |
| Against RustCrypto: every batch size up to 65, each coefficient out of range, extreme keys, and 41,000 inputs of the fuzz target `ml-kem` | Equal |
| Reducing, rounding, and multiplying by each constant, for all 65,536 inputs | Right |
| Valgrind, with the messages marked as secret, in `make oblivious`. It cannot run AVX-512 | No branch or address depends on them |
| Welch's t between fixed and random messages, from 100,000 timings each | At most 2.7, where 4.5 would show a leak. A planted 100 ns gave 11.8 |

Only the sampling of the public matrix branches on data. All working state is on the stack, which is wiped after each call.

## Not built

**Decapsulation in the enclave.** RustCrypto is [the quickest library](post-quantum-uploads.md) for one key, at 8 to 12 µs. A prototype in AVX-512 took 3, and by our count AVX2 would take 6.
That is under 2% of a check-in, for about 500 more measured lines that hold the upload key.

**P-256 nonces that are made ahead** would cut the handshake's signature from 18 µs to 4. A fault there gives away the certificate's key, so it would be off by default, and would not move the headline.
