# Checking tokens eight at a time

**Problem.** A profile of the enclaves, built with thin LTO, gave 45 µs for each upload, against an aim of 25. About 17 were AWS-LC's check of the token's RSA signature, 10 ML-KEM, 3 X25519, and under 2 the counting.
A first profile said 93, with ML-KEM and counting on top. It was of the `quick` profile at `opt-level` 3, whose `lto = "off"` also stops inlining within a crate. Do not profile that.

| Option | Verdict |
|---|---|
| Another library | We know of none in Rust that checks several signatures at once |
| Check the product of all signatures | PSS has a salt, which is known only after each signature has been raised |
| Have the host check them | A token lasts 16 days, so he could link a phone's uploads |
| **One signature in each lane of AVX-512 IFMA** | Chosen: `rsa-batch`, of 144 lines. Other processors, and fewer than four tokens, stay with AWS-LC |

## What it gains alone
These are `perf`'s samples of all three enclaves, in `tally bench --core segments --mode pooled --rate 100 --seconds 3 --ids 200000`, in turn, on a busy virtual EPYC. Only the enclave's binary differs.

| µs for each upload | Before | After | Roofline |
|---|---|---|---|
| The enclaves: opening, receipts and counting | 42.2, 41.1 | **29.7, 30.6** | About 13, reckoned |
| Of that, raising the signature | About 14 | 3.6, 3.8 | 1.9: its 14,400 multiply-adds, timed in a bare loop |

**That misses 25.** What is left is ML-KEM at about 10, which a prototype did in lanes in 2. It would take some 550 measured lines, and the enclave has 11,696 of its 11,700 without its groups, after the making of Merkle proofs moved to `merkle-tree`.
A routine for squares would save under 1 µs. Keeping the compiler from hoisting the operands out of the loop was slightly slower.

## How it is checked
- Wycheproof's vectors for these parameters, and AWS-LC's verdict on every change of one bit of a token.
- Powers against `num-bigint`, in a test with long carries and in the fuzz target `rsa-lanes`.
- It holds no secret key, but a token is a secret. The arithmetic has no branch or address that depends on it. In three runs of 40,000 batches, all zeros against random, Welch's t was -0.7, 0.5 and -0.2, without the slowest tenth.
  That program was not kept, and Valgrind cannot run AVX-512. The comparison with the modulus and the padding's checks end early, as a check of a public signature usually does.
