# One loop for many connections

**Problem.** The relay took 287 µs of a check-in's 600, at 5,000 a second on four quiet cores. A rate of 2,500 for each core leaves all servers about 280.
Each connection had a task, a rustls session and hyper's buffers, 33 KB in all. A phone is silent for 0.8 s between its two requests, so all that was cold again when it was next used.

**Each thread now runs one loop over a table of connections.** With the changes below and ML-KEM in vector lanes, the relay took 184 µs at 10,000 a second, on a quiet Zen 3. **The aim of 130 is missed.**
The loop was not timed alone against the old code on a quiet machine at one rate. On a busy one, at 2,000 a second, it took 248 µs against 302, and the relay's peak fell from 83 MB to 26. Those are single runs.

## Options

The first four rows are earlier prototypes, on a noisy Zen 4 with AVX-512 at 4,000 a second. Each cell has three runs, in the relay's µs.

| Design | Without | With | Verdict |
|---|---|---|---|
| A task for each connection still, with unbuffered rustls and httparse (`6e780f4e`) | 289, 290, 276 | 194, 211, 203 | Lost. That pair ran on a quieter day, at 2,000 a second. It kept only 60% of goodput in a surge, and is the next row's control |
| A loop on epoll, with a whole rustls session in each row | 305, 331, 278 | 202, 216, 210 | The model for ours. It had no HTTP/2, draining or shedding |
| **Our own TLS 1.3** for the phones' usual hello, on that loop | 202, 216, 210 | 161, 164, 164 | **Lost.** A handshake of our own is not worth 45 µs to people who must trust us. Without AVX-512, the loop and it together gave 171, 196 and 194 against 311, 329 and 326 |
| P-256 nonces made ahead in vector lanes, on top of both | 161, 164, 164 | 149, 149, 146 | Not taken. A fault gives away the TLS key |
| **The loop, with rustls for the handshake only** | | | Chosen |
| Threads of our own, with no runtime | | | Not built. Handlers need timers, and HTTP/2 a runtime. A turn costs two more system calls inside Tokio, for some thirty check-ins |
| The kernel's TLS; io_uring; QUIC | | | In earlier prototypes the second saved 2 to 6 µs, and the third cost twice as much. A connection has only four records, which cannot pay for setting up the first |

The prototype's TLS had 157 lines and kept 132 bytes for each connection. It sent no alerts, wiped nothing, and met only rustls as a client. Its code is in [`earlier-benchmarks/own-tls.patch`](earlier-benchmarks/own-tls.patch).

## The design

- **A turn** takes the connections that have an event or a receipt, then the new ones, and then answers up to 64 hellos together. So work that has begun goes first.
- **rustls hands over its keys** after the handshake, as it would to a kernel. `records.rs` frames the records, aws-lc seals them, and rustls derives each later key. HTTP/2 runs on the same records, in a task.
- **Nothing is buffered while a phone pauses.** A thread's connections share one buffer each way, and a request that needs no wait makes no future.
- **The limits were not written again.** Timeouts, the bound on memory and the cap on connections are `transport`'s, as before. The queue of hellos keeps the rules of [KD4's fix](bugs/kd4-overload-passed-for-a-stall.md).
  It may hold 512 where it held 256 and 64, since each takes half as long.

## Each change alone

These are single runs of 9 s on a quiet EPYC without AVX-512, at 7,000 a second on four cores, with switches in one build. The enclaves' cost, which no switch touches, varied from 58 to 64 µs, so differences under 8 say little.

| Change | Relay, µs | All servers | Median and p99, ms | Kept |
|---|---|---|---|---|
| The loop, before the vector code for ML-KEM | 208 | 411 | 52, 75 | |
| The same, without looking at the first request before taking it | 212 | 421 | 54, 82 | The look is. In profiles, the packet that it saves cost 5 µs |
| With mimalloc | 195 | 393 | 51, 77 | In every server. At 2,000 a second each one's peak grew by 3 to 9 MB. It was not measured under larger loads |
| With threads kept 90% busy in place of 50% | 198 | 400 | 53, 80 | At 75%, where phones call |
| With rounds of 5 ms in place of 3, in the front too | 187 | 379 | 58, 84 | In the relay |

## The distance to the limit

This is a profile of the table's first row. The limit takes each operation's quickest time alone, with AVX2, on a quicker processor.

| Part | µs | The limit |
|---|---|---|
| The kernel, of which 20 is delivering packets to the phones, as loopback has the sender do | 72 | 44 |
| X25519 and ML-KEM. Vector code has since taken 9 from this | 44 | 35 |
| P-256, of which a third is inverting the nonce | 22 | 18 |
| Hashes and AES | 21 | 6 |
| Allocation and copying, before mimalloc | 26 | 0 |
| rustls | 9 | 0 |
| The loop, HTTP, the limits, bundles and the rest | 21 | 1 |
| All | 215 | 104 |

A check-in makes eleven system calls. What is left to try is a turn's signatures with one inversion between them, a key schedule that allocates nothing, and a shorter linger: none was built or timed.

## Overload

Five benchmarks ran side by side on one machine, three times, with [the manual's commands](../docs/benchmarks.md#overload). Its host held the cores back for 9, 1 and 61 s in all. That was before the timer was moved, as told under "Wrong guesses". One later surge, on a busy machine, kept 152% and was worked off in 33 s.

| | Three runs |
|---|---|
| A tenfold surge at 1,000 a second on one core: goodput | 132%, 125%, 96% |
| Seconds until its backlog was gone, at 700 a second | 45, 29, 49 |
| The same at 1,300, which is more than that core can hold the p99 at | 110%, 97%, 70%; and 71, 43, over 75 |
| A storm on two cores: seconds until the last retry. The load ends after 20, and the old code took 42, 32 and 38 on another day | 29, 20, 31 |
| The same, with three times the pause for each refusal | 27, 20, 28 |

So the surge meets its bar, and **the storm still does not**: two cores saved 3,200 to 5,000 a second while they refused, and it needs about 4,700. The longer pause saved up to a quarter more in each second. It was not taken,
for [the earlier reason](bugs/kd4-overload-passed-for-a-stall.md#what-is-not-mended). A queue of 768 in the kernel made no clear difference in one run.
During a surge the issuer takes a third of the core, since the benchmark's fetches rise tenfold too.

## One address can no longer shed all others

Nothing but the address tells [a flood from a crowd](bugs/ed9-jo10-strangers-connections.md), and the relay used never to ask for it. It now asks only when it must shed, counts, and keeps nothing.
An address with over a sixteenth of the connections pays first. Between servers the share stays a half, but here that would let a flood of 40% shed phones.

| Other way | Why not |
|---|---|
| At the cap, close new connections | The flood then keeps every new phone out |
| Have the kernel spread addresses over many listeners by a keyed hash | The phones that share the flood's listener are still shed, and two relays could take one port unnoticed |

## Wrong guesses

- I expected the loop alone to come near 130 µs. The kernel and the cryptography take 159 by themselves on this processor.
- Fuller threads were first made the rule for fronts too. The test that moves their connections between threads then failed, since one thread always sufficed.
- The first loop timed a request's wait across two turns' handshakes. On one busy core at 1,000 a second it refused 44 and 101 callers, where the old code refused none in one run.
  The timer now goes before the handshakes, and two runs refused 0 and 23. After a freeze of a second three refused 16, 0 and 0, and the old code none in one. So it may still refuse a little sooner than it did.
- To close with the last answer still corked, as the prototype did, discards that answer if the client has just sent more. The socket is shut down first, for 1 µs.
- A client that always had more to send could keep its thread, since only Tokio's sockets make a task yield. Now one full read ends a connection's turn.

## Tests

The fuzzer has three targets, which turn the real loop by hand: `tls-hellos`, `tls-records` and `http1`. The last demands the same answers however a text is cut into records and packets.
Their first runs, of 282,000, 71,000 and 21,000 inputs, found nothing.
