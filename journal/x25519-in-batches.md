# X25519 in batches

**The problem.** Every check-in needs one HPKE open. It took 29.4 µs, of which X25519 was 25.8. An aggregator opens
a batch with one key, so every upload takes the same steps on different numbers, which is what vector units are for.
We found no Rust crate that does this. We began with AVX-512 IFMA, then added [a secret for each
lane](#a-secret-for-each-lane) for handshakes, and [four lanes for AVX2](#four-lanes-without-ifma).

**The result.** µs per open of a 250-byte upload, from `cargo run --release -p protocol --example open`:

| Batch | 1 | 8 | 30 | 100 | 512 |
|---|---|---|---|---|---|
| Before | 30.3 | 29.4 | 29.4 | 29.4 | 29.3 |
| X25519 in vectors | 30.4 | 9.4 | 8.9 | 8.9 | 8.7 |
| and keyed HMAC states reused | 29.5 | 8.8 | 8.2 | 8.1 | 7.8 |
| and RustCrypto's HMAC: **what we ship** | **28.7** | **8.3** | **7.6** | **7.3** | **7.0** |
| The same, one at a time, as without vector code | 28.7 | 28.3 | 28.3 | 28.3 | 28.3 |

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
- A second look, with the receipt's four blocks counted too, found about 1.25 µs in SHA-256's compression, 1.0 in the
  HMAC library and its copying, 0.15 in AES-GCM with its key set-up, and 0.15 in allocation (shares of a profile).
- HMAC padded by hand over the bare compression function (`b5a4a70`) took an open and its receipt from 7.32, 7.49 and
  7.34 µs to 7.03, 6.90 and 6.87 (the best round of each of three alternated runs on the busy Xeon). That is under 1% of
  a check-in, for hashing code of our own. We kept the library.
- Not built: keeping the exporter's keyed state from the id for the receipt, which would save two blocks of thirty.
- Not built: SHA-256 on sixteen lanes. It could save about 1 µs at most, for a second primitive of our own to audit.

## A secret for each lane

A TLS handshake needs a fresh secret, its public key and one agreement. The ladder now reads a scalar from each lane,
and one key for all is the special case. That cost nothing: 4.61 µs a point, as before.

A public key from aws-lc's table takes 8.1 µs on both processors. An IFMA lane takes 4.6 and an AVX2 lane 13, so only
IFMA made public keys. They now come from [a table of our own](public-keys-in-lanes.md).

## Four lanes without IFMA

**The problem.** On an AMD EPYC (Zen 3), which has only AVX2, X25519 was about a third of a pooled check-in.

**The result.** µs for each peer, from `cargo run --release -p x25519-batch --example speed`, on a core with nothing else to do:

| Batch | 1 (aws-lc) | 2 | 3 | 4 | 8 | 128 |
|---|---|---|---|---|---|---|
| EPYC, AVX2: one key | 27.8 | 28.6 | 19.0 | 14.3 | 13.6 | 13.3 |
| EPYC, AVX2: a fresh secret each | 36.0 | 36.8 | 27.3 | 22.6 | 21.8 | 21.5 |
| Xeon, IFMA: one key | 25.8 | 21.8 | 14.5 | 10.9 | 5.5 | 4.6 |
| Xeon, IFMA: a fresh secret each | 33.7 | 21.8 | 14.6 | 10.9 | 10.0 | 9.3 |

Each row is one quiet run. Two peers do not pay with AVX2, so they now go to aws-lc. The EPYC is a virtual machine with
neighbours: in the worst of its three runs, a large batch took 26.0 µs a peer and aws-lc 37.0.

**Integers or doubles.** The usual layout is ten limbs of 25.5 bits, which takes 100 multiplications and 90 additions.
But Zen 3 starts two fused multiply-adds and two additions of doubles in each cycle (we measured 24 of each in 12 cycles).
Two of each multiply two 43-bit limbs exactly and add the result to a column, so six limbs take 36 × 4 operations.
Signed limbs also need no bias to subtract, and a sum needs no carry. We built both; the integers are in `941db29`.

µs a point in a batch of 64, on an idle core. The EPYC's figures are medians of three runs. The Xeon was busy, so its
figures are rough, and left out where we got no quiet run.

| | EPYC | Xeon |
|---|---|---|
| aws-lc | 27.8 | 25.7 |
| Integers, as first written | 20.2 | 20.1 |
| Integers, with the next two changes | 17.0 | 19.5 |
| Doubles, as first written | 15.5 | 15.3 |
| and a ladder step ordered so that neighbouring multiplications are independent | 14.3 | 14.5 |
| and one operand read from memory each time, which halved the spills | 12.1 | 13.3 |
| and squares summed from the top limb down | 11.7 | 12.9 |
| and `times` not inlined: **what we ship** | 13.0 | |
| Failed, from 11.7: rounding constants in a table | 12.1 | |
| Failed, from 11.7: carries moved to the multiply-add units | 12.4 | |
| Failed, from 15.5: summing column by column | 16.3 | 16.3 |
| Failed: folding one subtraction of each carry into a constant, which made the compiler spill | 13.7 to 26.8 | |

**The quickest on an idle core was not the quickest.** We shipped the 11.7, and then saw it take 36 µs for part of one
run. So we ran the candidates with every core busy. Mean µs a point in batches of 32, in each of three runs:

| | All 32 cores doing this | 8 doing this, 24 sorting strings |
|---|---|---|
| aws-lc | 41.0, 42.6, 41.9 | 38.8, 40.2, 38.2 |
| Integers | 26.7, 27.8, 27.7 | 27.5, 26.7, 24.8 |
| Doubles, all inlined | 24.5, 23.7, 22.9 | 24.0, 29.3, 26.1 |
| Doubles, `times` called: **what we ship** | 20.4, 21.2, 20.6 | 20.0, 20.7, 19.8 |
| Doubles, `times` and `square` called | 21.5, 22.2, 21.7 | 21.1, 20.5, 20.8 |

Our guess, unconfirmed, is that a loop of 2,319 instructions falls out of the cache of decoded instructions when a
second hardware thread shares it. What we ship is about half of aws-lc's time, idle or busy.

**One ladder.** Both fields offer the same two types, and a macro writes the ladder over each. A trait would read better,
but its safe methods cannot ask for processor features, so every step would be `unsafe`.

## Why we believe it

- **Results.** The tests compare every backend that the processor supports with x25519-dalek and RFC 7748, with every point of low order in every
  place of a batch, and the field with big integers at the limbs' bounds. Once, by hand, 3.07 million points, 98% of them random,
  agreed in all three implementations. We planted nine bugs, and each failed a test. One, too small a bias in
  subtraction, passed every test on points and failed only the test at the bounds. With AVX2 added, 1.02 million points
  agreed on all three backends, and six more planted bugs each failed a test. Again, one failed only at the bounds.
- **Fallback.** aws-lc alone is one of the backends tested. Under valgrind, whose processor has no AVX-512, AVX2 is chosen.
  We have not run on another architecture.
- **Assembly** (Rust 1.95). Each ladder's loop has one branch, on its counter, and chooses in registers. Its only computed
  address is the scalars' word, by that counter. The other branches are on lengths, allocation and which peers had low order.
- **Taint.** With the secrets marked as uninitialised, valgrind's memcheck finds no address and one branch that depends on
  them in the AVX2 code: whether a result is zero, which only a peer of low order causes. It cannot run IFMA.
- **Timing.** `cargo run --release -p x25519-batch --example timing` takes 400,000 samples for each of four pairs of
  inputs. The largest |t| was 2.2, where 4.5 would mean a leak. A planted 50 ns gave 80. With a scalar in each lane it
  was 2.5 for IFMA and 2.1 for AVX2, on a Xeon so busy that the planted 50 ns gave as little as 7. On the EPYC, before
  `times` was made a call, it was 2.9 in three runs of 100,000, and the planted 50 ns gave 21 or more.

## Limits

- The language does not promise constant time. Read the loop and run `timing` again after a change of compiler.
- Short timings would not show a leak through power draw or clock frequency.
- The scalar, the fractions on the heap and the stack are wiped. Vector registers are not.
- The tests pass without running vector code that the processor lacks.
- The AVX2 code needs doubles to round to nearest, as all Rust does, and to take the same time for all normal values and zero.
- AVX2 was timed on Zen 3 and one Xeon. Older processors, with fewer units for doubles, will gain less or nothing.
- No outside cryptographer has reviewed it.
