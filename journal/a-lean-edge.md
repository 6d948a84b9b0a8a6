# A connection that waits holds no buffer

**Problem.** The relay took 290 µs of a check-in's 625, where the aim leaves it 95. Each connection held 33 KB in hyper and rustls while its phone counted, so thousands of them kept every cache cold.

**It now takes about 200 µs, and 6.3 KB.** The aim of 8 KB is met. That of a quarter of nginx's CPU is missed: it takes a third.

## Options

| Design | Verdict |
|---|---|
| A loop of our own on epoll, which does a round's reads, then its cryptography, then its writes | A prototype took 107 µs, with pooled nonces, no pause, and no limits or HTTP/2. Those would all have had to be written a second time |
| **A task for each connection as before, but with unbuffered rustls and httparse** | Chosen. It keeps `transport`'s timeouts and its bound on memory, and HTTP/2 runs on the same stream. The runtime and those limits take 9 µs |
| io_uring; QUIC; PGO | In prototypes the first saved 2 to 6 µs, the second cost over twice as much, and the third saved nothing |

Records are decrypted in a buffer that a thread's connections share. A body that came with its head is handed over in place. Each thread accepts for itself, and calls the next only when it finds 64 waiting.
The old rule spread connections once a thread had 192, which phones that pause always exceed, so it left the vector lanes half empty.

## Each change alone

These are from an EPYC with AVX-512, whose load was 60 to 150 from other work. `cargo run --release -p serving --example edge -- RATE [NGINX]` times the edge alone. The last five rows ran it beside its control, on one core at the same time.
That shows differences of 2 µs, where runs in turn differ by 15.

| Change | Without, µs | With |
|---|---|---|
| The loop and the lanes, for a relay at 2,000 a second. Its memory fell from 91 MB to 34. The older build lacked inlining within crates, but release builds of it took 278 to 295 too | 289, 290, 276 | 194, 211, 203 |
| nginx at 1,400 a second and 31 KB, and then our edge at 4,000 | 475, 450, 477 | 163, 151, 164 |
| [ML-KEM in lanes](ml-kem-in-lanes.md). Kept | 188, 180, 191 | 179, 172, 181 |
| mimalloc | 209, 186, 197, 197 | 200, 179, 189, 189 |
| Rounds of 5 ms in place of 3. A check-in waits for four | 184, 170, 180 | 176, 159, 170 |
| All of a round's writes together, as in the prototype | 190, 176, 173 | 195, 179, 177 |
| Looking for events only once a round; Reno in place of BBR; larger caches in the C library's allocator | | Each within 3 of its control |

mimalloc gained nothing in a whole relay (197, 194 and 204), and every server's memory grew by up to a half. So only `tally-lab` has it.

## The distance to the limit

| Part of the edge alone, from a profile at 4,000 a second | µs | The limit |
|---|---|---|
| The kernel, of which 24 is delivering packets to the phones, as loopback has the sender do | 71 | 35 |
| Allocation and copying | 29 | 0 |
| P-256 | 17 | 3, with pooled nonces |
| X25519 and ML-KEM | 17 | 10 |
| Hashes and AES | 16 | 10 |
| rustls, HTTP, the runtime, the limits and the rest | 32 | 1 |
| All | 182 | 59 |

The profile is flat, and much of it looks like first touches of cold memory, though this machine has no counters to show that. What is left to try is a TLS handshake that does not allocate, and signing in lanes.

## Without AVX-512

[The manual's runs](../docs/benchmarks.md) are of release builds on such a processor. There the relay took 278, 276 and 233 µs at 8,000 a second, against the baseline's 361, 355 and 318 at 5,000.
The generator took 550, 542 and 524 against 1,051, 1,005 and 979, and drove 24,000 a second from 20 cores. At 12,000 a second four server cores fell behind, and left 1,159, 9,005 and 433 unanswered.

## Wrong guesses

- I expected about 110 µs, from the prototype. Its phones did not pause, and its machine was quieter.
- I read rustls as following the client's order of groups by now, and gave it one configuration. An old test showed that it still ranks them. Hence `hello.rs`.
- The first runs of the example gave 236 µs, because its certificate was P-384 by default.

## The generator

Its phones now share each TLS key pair 64 times, which a server cannot exploit. With better inlining, that took it from 552, 587 and 539 µs to 461, 465 and 463. mimalloc and fewer threads together gave 376, 420 and 444.
**Its aim of 250 is missed.** Over a third of it is the kernel. `tally fleet` fell only from 1,576 µs to 1,502, in one pair of runs; the largest part of its profile is signing the tokens that it starts with.
