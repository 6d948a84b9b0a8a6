# RSA in vector lanes

**Problem.** Tokens cost RSA twice: a check in the enclave for each upload, and a signature at the issuer for every sixteen. A profile without AVX-512 gave the
signature 35 µs of each check-in, and the check about 14. An earlier version (`6e780f4e`) checked eight at a time with AVX-512 IFMA, and did nothing on a processor without it.

| Option | Verdict |
|---|---|
| Another library | `ring` and `graviola` are [no quicker](tokens-for-a-run-of-days.md#the-check-in-the-enclave), and we know of none in Rust that takes several numbers at once |
| Check the product of all signatures | PSS has a salt, which is known only after each signature has been raised |
| Have the host check them | A token lasts 16 days, so it could link a phone's uploads |
| An exponent of 3 | FIPS 186 and standard clients forbid it |
| Doubles, as [X25519](x25519-in-batches.md) uses | [Built later](rsa-in-doubles.md), for the signature's powers only |
| **A number in each lane: limbs of 52 bits with IFMA, and of 28 with AVX2** | Chosen. `rsa-batch` has the arithmetic and the check. `rsa-signing`, which is not measured, builds the signature on it |

## What each gains alone

`cargo run --release -p rsa-signing --example signing` gives the quickest of 500 tries, in µs. To have AWS-LC do without AVX-512 on the Zen 5, we hid that from it.

| | AWS-LC | AVX2 | AWS-LC with AVX-512 | IFMA |
|---|---|---|---|---|
| A check, on a quiet Zen 3 | 17.7 | **11.3** | | |
| A signature, on the same | 641 | **475** | | |
| A check, on a busy Zen 5 | 14.2 | **9.4** | 14.4 | **3.7** |
| A signature, on the same | 507 | **408** | 237 | **123** |

The roofline for AVX2 is two multiplications of four lanes a cycle. A check has 154,000 of those for four tokens, and a signature 2.9 million for two.
That is 19,000 and 720,000 cycles each. The inner loops are just those multiplications and their additions, and take about 60% of the time. The rest is the serial choice of
each quotient, the carries, the scan of the table, and a check's seven blocks of SHA-384.

**A wrong guess.** We expected AVX2 to halve the signature, and it takes off a fifth to a quarter: it is about twice its roofline. Without AVX-512 that is still 10 µs of a check-in, and the check 6 more.

Keeping a block's columns in registers while its quotients are chosen was no quicker: 421 to 458 µs, against 399 to 411.

A signature fills two lanes, one for each prime. So the issuer gathers the requests that one commit has answered, and leaves to AWS-LC a tail that would fill at most half a vector.

## Why we believe it

- **Results.** Wycheproof's vectors pass for the check and for the private operation, on each kind of vector. So do comparisons with `num-bigint`, on numbers with long carries, and with AWS-LC, on every change of one bit of a token.
  The fuzz targets `rsa-powers` and `rsa-signing` make the same comparisons, and found no difference in 36,000 inputs.
- **Faults.** Each signature is raised again before it leaves. One that fails is made by AWS-LC.
- **Blinding.** Each number is multiplied by a secret one, which is squared for the next, and drawn afresh after 1,024. The first version never drew it again, and a second reading found that; AWS-LC does so after 32. A number is reduced modulo each prime before it is blinded.
  That reading found no fault in the arithmetic. It judged the evidence of constant time weak for IFMA, and noted that the fuzzer gives IFMA's upper lanes only repeats.
- **Taint.** With the primes, the exponents and the blinding marked as secret, Valgrind finds no branch or address that depends on them in the AVX2 code. `make oblivious` repeats that. Valgrind cannot run IFMA.
- **Timing.** The example times 20,000 calls each with fixed and random numbers, and with exponents of all zeros or all ones. In two runs on a busy machine the largest |t| was 2.9 for AVX2 and 4.0 for IFMA, where 4.5 would show a leak.
  That is a weak test: a planted 5 µs, about 1% of a call, gave 13.4 and 5.7, and a planted 1 µs did not show.

A token is a secret too, but its comparison with the modulus and the checks of its padding end early, as AWS-LC's do. The stack and the key are wiped, and vector registers are not. No outside cryptographer has reviewed it.
