# The issuer's powers in doubles

**Problem.** Without AVX-512, [signing in lanes](rsa-in-lanes.md) was two thirds of the issuer's time, and twice its roofline. Limbs of 28 bits need 2,072 products for each square, and each of 37 quotients waits for the one before.

**The design.** `rsa-signing/src/doubles.rs` keeps a whole power in 22 signed limbs of 47 bits, and multiplies them exactly with four operations on doubles, as [X25519](x25519-in-batches.md#four-lanes-without-ifma) does.
It finds all of Montgomery's quotient with one half product, and then only the upper half of its multiple. So a square is about 780 products, and none waits for another. Signed limbs need no chain of carries either.

The rest of a signature is still in integers, and so is the check that it must pass before it leaves. The enclave is unchanged.

## Options

These are µs for a signature, the quickest of 400 tries in turn, on a busy Xeon and a quiet Zen 3. The example `quick` timed them: see `93503929` and `b0b10201`.

| | Xeon | Zen 3 | |
|---|---|---|---|
| Integers | 528 | 455 | |
| Doubles, with every loop unrolled | 430 | 433 | A power is then 50 KB of code |
| The same, leaving it to the compiler when to read a limb | 897 | 808 | |
| Loops over blocks of six columns, leaving that to the compiler | 425 | 457 | |
| Loops, reading a limb each time that it is used | 390 | **343** | It wrote to memory that was not cleared |
| The same, clearing that for each multiplication | 441 | | |
| **The same, clearing it once for each power** | **390** | | |

| Not built | Why |
|---|---|
| 21 limbs of 49 bits | A column would pass 2^53 |
| Windows of five bits | By our count, reading the larger table costs what the fewer multiplications save |
| A key of three primes | It would be twice as quick, but keys follow from the seed, so every issuer and standby would have to change on one day |
| The enclave's check in doubles too | About 3 µs of a check-in by our count, for 250 more measured lines |

The roofline is one product a cycle, or about 570,000 cycles for a signature. We take about twice that. We had expected a third off, and got a quarter, which is 7 µs of a check-in.

## Why we believe it

- Wycheproof's vectors, the comparisons with `num-bigint` and AWS-LC, and the fuzz target `rsa-signing` now run on this code, the last for 6,000 inputs. A new test multiplies and squares 15,000 pairs whose limbs are at their bounds, and checks each result's limbs and size. A rounder with too little room failed only that test.
- Valgrind finds no branch or address that follows from the primes, the exponents or the blinding.
- In one run of the timing test on the busy Xeon, the largest |t| was 1.5, and a planted 5 µs gave 6.3.
- A second reader found no fault, without running anything.
- A wrong power cannot leave: the signature would fail its check, and AWS-LC would make it.
- It needs doubles to round to nearest, and to take the same time for all normal values and zero.
