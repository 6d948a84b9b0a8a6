# ML-KEM for a round's handshakes at once

**Problem.** Each phone's handshake needs one encapsulation to a key that the server has never seen. AWS-LC takes 17 to 20 µs for that, a tenth of all that a check-in may cost.
Most of it is Keccak: 44 permutations, which hash the key and expand its matrix. The libraries that were tried do one operation at a time, and so cannot fill a vector of eight.

**Chosen.** `lib/ml-kem-batch` puts one operation in each lane: eight for Keccak, and 32 for the arithmetic. The transforms then need no shuffles, and read much as the standard does.

| At once | 1 | 2 | 4 | 8 | 16 | 24 | 32 |
|---|---|---|---|---|---|---|---|
| µs each, on a busy EPYC | 60 | 30 | 15.4 | 7.8 | 4.7 | 4.9 | 4.6 |

So fewer than four go to AWS-LC, as do all on a processor without AVX-512. A prototype that wiped nothing took 3.0 to 3.6 at 32.
With about six handshakes to a round, the lanes [save the edge 9 µs](a-lean-edge.md#each-change-alone).

## Why code of our own is bearable here

It holds no lasting key, each secret is used once, and X25519 stands behind it. Uploads are sealed apart from TLS. Decapsulation would save the enclave 9 µs, but holds the upload key and would be measured code, so it was not built.

| Check | Result |
|---|---|
| The accumulated vectors that Go publishes for `crypto/mlkem`: 10,000 cases | Equal |
| Against RustCrypto: every batch size up to 65, each coefficient out of range, and extreme keys | Equal |
| Reducing, rounding, and multiplying by each constant, for all 65,536 inputs | Right |
| The fuzz target `ml-kem`, against RustCrypto | 80,645 batches, with no difference |
| Welch's t between fixed and random messages, from 200,000 timings each | 0.9, 1.6 and 1.4, where 4.5 would show a leak. A planted 50 ns gave 11.6 |

`cargo run --release -p ml-kem-batch --example lanes` gives both sets of timings. Only the sampling of the public matrix branches on data. All working state is on the stack, which is wiped after each call.

## Not built

P-256 signing takes about 17 µs, and nonces that are made ahead in lanes would cut that to 3. A fault there would give away the certificate's key, so it would have to be off by default, and would not move the headline.

**A second reading**, by a model that ran nothing, found no fault in the algorithm, the `unsafe` code or the fallback, and no branch or address that depends on a secret.
