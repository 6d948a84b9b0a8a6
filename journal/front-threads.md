# The front works on few threads, and wakes them seldom

**Problem.** At `baseline`, `peak.toml` cost 552 µs of server CPU for each check-in, 430 of them in the front,
while the same work in a saturated loop cost about half. A profile of the front showed two things that were not
the work itself: SHA-384 at the top (the client's first choice of cipher suite), and the kernel waking cores. A
direct check-in is five small events, and a work-stealing runtime with a thread for each core woke a new, cold core
for nearly every one.

**Options.** All were built behind switches in `a7bd7c7`, and the losers removed in `77fa748`. Three runs each, in
turn, on an otherwise idle 32-core AMD EPYC virtual machine without AVX-512. Each row adds to the one above.

`tally bench --mode direct --rate 3000 --server-cores 16 --seconds 5`, µs for each check-in:

| | Front | Aggregators | p99, ms |
|---|---|---|---|
| `baseline` | 447, 508, 489 | 128, 150, 143 | 76, 56, 85 |
| AES-128 with SHA-256, Ed25519, batched opens | 449, 476, 426 | 137, 151, 133 | 65, 56, 51 |
| Connections packed onto single-threaded runtimes | 299, 309, 325 | 120, 127, 117 | 103, 169, 195 |
| Batches go to the leader, not to each replica in turn | 302, 305, 340 | 111, 108, 116 | 101, 117, 80 |
| A thread naps 1 ms before it looks for work | 262, 261, 303 | 96, 101, 101 | 130, 167, 131 |
| mimalloc for Rust's allocations | 264, 284, 279 | 98, 102, 100 | 170, 147, 170 |
| Batches linger 20 ms, not 10 | 283, 275, 267 | 91, 89, 88 | 180, 125, 126 |

`--mode pooled --rate 30000 --server-cores 4`, the front alone:

| | Front | p99, ms |
|---|---|---|
| HTTP/1.1, work-stealing runtime | 82, 80, 72 | 227, 280, 143 |
| HTTP/1.1, packed | 74, 81, 71 | 178, 342, 87 |
| HTTP/2 | 55, 55, 53 | 95, 86, 83 |

**Choice.** Packing, naps, the leader, 15 ms of lingering, and HTTP/2 for relays.

**What went wrong on the way.**
- *Packing by the number of tasks ruined the p99*, as the table shows: one thread took everything until it was 80%
  busy. A thread now takes new connections only while it has had a break in the last 4 ms, and naps only for what is
  left of each millisecond. On our own busy machine the p99 at 3,000/s then came to 32 ms.
- *HTTP/2 connections spread evenly over the threads* cost the front 112 µs a check-in at 3,000/s. They now move
  every 100 ms, onto as few threads as the load needs: 52 µs (one run each, on the busy machine).
- *The cheaper TLS settings at first gained nothing.* `strace` showed why: the front refused the client's
  post-quantum key share, and every handshake took an extra round trip. The front now accepts the client's first
  choice, and our own clients offer X25519. The price is that someone who records traffic today and has a quantum
  computer later could open uploads; the operator could anyway, since they are sealed with X25519.
- *The benchmark charged the servers for waking its own phones*, which over loopback is the sender's cost. Its
  phones now poll (`70d0d07`). That lowers the floor too, and the tables above are from before it.

**Overload.** Once handshakes outlasted the phones' timeout, a front spent all its time on callers who had left,
and did not recover. It now takes every connection from the kernel at once, and closes, before the handshake, any
that has waited 100 ms for a crowded thread.

**Not tried.** Batching the handshakes' X25519 as we do the uploads'. It needs one key share for many connections,
which TLS 1.3 advises against, and a look inside the ClientHello that rustls does not offer.

**A second try at the allocator.** With mimalloc taking over C's allocations too, allocation fell from 8-9.5% of the
front's profile to 4%, in three runs each. But the front's CPU did not measurably move (244, 203, 212 µs against 217,
218, 210), and its memory doubled, so we left it out. That one was not committed: it is two lines.
