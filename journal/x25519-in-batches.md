# Opening uploads eight at a time

**The problem.** Every check-in needs one HPKE open. It took 29.4 µs, of which X25519 was 25.8. An aggregator opens
a batch with one key, so every upload takes the same steps on different numbers, which is what vector units are for.
We found no Rust crate that does this.

**The result.** µs per open of a 250-byte upload, from `cargo run --release -p protocol --example open`:

| Batch | 1 | 8 | 30 | 100 | 512 |
|---|---|---|---|---|---|
| Before | 30.3 | 29.4 | 29.4 | 29.4 | 29.3 |
| X25519 in vectors | 30.4 | 9.4 | 8.9 | 8.9 | 8.7 |
| and keyed HMAC states reused | 29.5 | 8.8 | 8.2 | 8.1 | 7.8 |
| and RustCrypto's HMAC: **what we ship** | **28.7** | **8.3** | **7.6** | **7.3** | **7.0** |
| The same, one at a time, as without IFMA | 28.7 | 28.3 | 28.3 | 28.3 | 28.3 |

All figures here are medians of three alternated runs, on one pinned core of a 2.3 GHz Xeon (model 207) that was shared
with other work. Runs mostly agreed within 2%. These are opens alone, not whole check-ins. A batch here means uploads
with one header, and a lightly loaded server will have small ones.

## The size of a limb

IFMA multiplies 52-bit numbers. The usual layout is five limbs of 51 bits, and we meant to use it: it needs fewer
multiplications, and we believed that a core starts only one IFMA per cycle. A ten-line test said otherwise. IFMA and
addition both took 0.18 ns, two per cycle, so only the total number of instructions matters.

With 52-bit limbs, the high half of a product needs no doubling, and a carry needs no mask, because IFMA ignores the
bits above. We counted about 950 instructions per ladder step for 51 bits and 757 for 52, and built only the second. The
compiler emits 752, which at 0.18 ns would be 4.3 µs per point. We measure 4.6, so little is left in this design.

Leaving stray bits in a limb is safe only if it is never added to anything. Two types, `Factor` and `Product`, make
that a compile error, and carry the limb bounds as well.

## Options in the ladder

µs per X25519, changing one thing at a time:

| Batch | 8 | 32 | 512 | |
|---|---|---|---|---|
| What we ship | 5.48 | 4.78 | 4.61 | |
| An inversion for each vector | 5.47 | 5.42 | 5.47 | Sharing one is worth its dozen lines |
| Squaring by multiplying | 5.96 | 5.12 | 4.91 | So is a function for squaring |
| Swapping both points, as the RFC does | 5.86 | 5.18 | 5.02 | Choosing the one to double is also shorter |
| Masking limbs after each carry | 5.75 | 5.02 | 4.85 | |
| Two vectors interleaved | 5.48 | 4.97 | 4.79 | We expected a gain. One vector already keeps the units busy |
| Not wiping the stack | 5.45 | 4.77 | 4.61 | Wiping is all but free |

One vector with its inversion takes 44 µs, however many lanes it uses, and aws-lc takes 25.8 µs a point. So a remainder of
one goes to aws-lc, and a remainder of two gets a vector.

Sharing the inversion has a trap. A point of low order ends with z = 0, which would zero the shared product and so
refuse honest uploads in the same batch. Such lanes become 0/1 first.

## The rest of an open

That left 4.1 µs, now 2.4. About half of it is SHA-256 itself, whose 26 blocks are fixed by RFC 9180 and our exported id.

- Keying HMAC once for the key, the nonce and the exporter, and once for ever for the empty salt, saved 0.9 µs.
- RustCrypto's HMAC saved 0.8 µs over aws-lc's. The price is ten small crates in the measured binary's tree, which
  is the closest call here. Going back changes five lines. Its zeroing costs about 0.05 µs, and stays on.
- RustCrypto's AES-GCM was 0.1 µs slower than aws-lc's, set-up included. We kept aws-lc's.
- Allocation barely shows in the profile, so records still get a `Vec` each.
- Not built: SHA-256 on sixteen lanes. It could save about 1 µs at most, for a second primitive of our own to audit.

## Why we believe it

- **Results.** The tests compare both paths with x25519-dalek and RFC 7748, with every point of low order in every
  place of a batch, and the field with big integers at the limbs' bounds. Once, by hand, 3.07 million points, 98% of them random,
  agreed in all three implementations. We planted nine bugs, and each failed a test. One, too small a bias in
  subtraction, passed every test on points and failed only the test at the bounds.
- **Fallback.** The same tests pass under valgrind, whose processor has no AVX-512. We have not run on another architecture.
- **Assembly** (Rust 1.95). The ladder's loop has one branch, on its counter, and no masked instruction. Its only computed
  address is the scalar's byte, by that counter. The other branches are on lengths, allocation and which peers had low order.
- **Timing.** `cargo run --release -p x25519-batch --example timing` takes 400,000 samples for each of four pairs of
  inputs. The largest |t| was 2.2, where 4.5 would mean a leak. A planted 50 ns gave 80.

## Limits

- The language does not promise constant time. Read the loop and run `timing` again after a change of compiler.
- Short timings would not show a leak through power draw or clock frequency.
- The scalar, the fractions on the heap and the stack are wiped. Vector registers are not.
- On a processor without IFMA the tests pass without running the vector code.
- No outside cryptographer has reviewed it.
