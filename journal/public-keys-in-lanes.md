# X25519 public keys in vector lanes

**Problem.** Each handshake needs a fresh X25519 public key. Without AVX-512 that came from AWS-LC's table, one at a time, while [the agreement](x25519-in-batches.md) was in lanes.
In a profile of the relay it was the largest single function, and took 15 µs of 221 with its helpers. Alone it takes 8 to 10, so we suspect that its table was cold.

| Option | Verdict |
|---|---|
| The ladder, in a lane | 13 µs with AVX2, and 4.8 with IFMA, which used it |
| Use one key for several handshakes | No. A key that leaks would open other phones' connections |
| Signed digits from -8 to 8, as Ed25519's reference code has | Not built. It needs a carry between digits, and an entry for zero |
| Digits of five bits | Not built. By our count 6% quicker, with a table of nearly twice the size |
| **63 digits of four bits, each taken as an odd number from -15 to 15** | Chosen: `vector/base.rs`, written once over both fields |

Each digit costs seven multiplications. The eight entries of a place lie in the lanes of one or two vectors, so choosing one is a shuffle in registers. The keys share the one inversion of the batch's ladders.
The table has 73 KB, and is computed when it is first needed. An enclave never needs it, but the crate is measured, and so has about 130 more lines.

## What it gains alone

`cargo run --release -p x25519-batch --example speed` was run on a busy Xeon and a quiet Zen 3. A public key's cost is that of an exchange less that of an agreement, in µs, in batches of 128.

| | Before | After |
|---|---|---|
| AVX2, Zen 3 | 8.2 | 4.3 |
| AVX2, Xeon | 9.0 | 3.3 |
| IFMA, Xeon | 4.8 | 1.2 |

The roofline is 441 multiplications where a ladder has about 2,000, or 3 µs with AVX2. In profiles of the relay at 3,500 a second, with AVX-512 hidden, X25519 fell from 41 µs to between 27 and 30. The earlier profile was on a busier machine, where P-256 took 30 against 25 to 26. So about 7 of that fall is this change's.

## Why we believe it

- Every digit in every place, in every lane, and the two keys of RFC 7748, agree with x25519-dalek on both kinds of vector. The fuzz target `x25519` compares with AWS-LC, and found no difference in 114,000 inputs.
- With the scalars marked as secret, Valgrind finds one branch for each result, which asks whether it is zero, and no address. `make oblivious` now repeats that. It cannot run IFMA.
- The example `timing` now times exchanges too. We ran only its first comparison, for IFMA, whose |t| was 2.5.
- A second reader found no fault, without running anything.
