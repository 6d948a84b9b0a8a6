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
- *Packing ruined the p99*, as the table shows, and our first two explanations were wrong or partial. We blamed one
  thread taking everything until it was 80% busy, and gave connections only to a thread that had had a break in the
  last 4 ms. But the acceptor runs just after each break, so its own thread always passed. At `8001556` the highest
  `direct` rate that held the p99 was *below* the baseline's (2,181, 1,922 and 2,237 a second against 2,744, 3,083 and
  3,349), though each check-in cost less. Spreading connections by the threads' measured load did not cure it either.
  The clue was a gap of 100 to 280 ms with no receipt at all. Linux doubles a process's table of descriptors on demand
  and blocks the caller meanwhile; the backlog from one pause needs more descriptors, and brings on the next. With the
  acceptor on the busiest thread, everything stopped. The table is now grown at the start. At 4,500/s on two cores of
  our busy machine, in turn: p99 345, 98 and 184 ms before; 38, 40 and 47 ms after.
- *HTTP/2 connections spread evenly over the threads* cost the front 112 µs a check-in at 3,000/s. They now move
  onto as few threads as the load needs: 52 µs (one run each, on the busy machine).
- *The cheaper TLS settings at first gained nothing.* `strace` showed why: the front refused the client's
  post-quantum key share, and every handshake took an extra round trip. We believed that the front now accepted the client's first
  choice ([it did not](working-in-rounds.md)), and our own clients offer X25519. The price is that someone who records traffic today and has a quantum
  computer later could open uploads; the operator could anyway, since they are sealed with X25519.
- *The benchmark charged the servers for waking its own phones*, which over loopback is the sender's cost. Its
  phones now poll (`70d0d07`). That lowers the floor too, and the tables above are from before it.

**Overload.** Once handshakes outlasted the phones' timeout, a front spent all its time on callers who had left,
and did not recover. It now takes every connection from the kernel at once, and closes, before the handshake, any
that has waited 100 ms for a crowded thread.

**Later,** we [batched the handshakes](working-in-rounds.md) too, and rounds and lingering became 2 and 20 ms.

**A second try at the allocator.** With mimalloc taking over C's allocations too, allocation fell from 8-9.5% of the
front's profile to 4%, in three runs each. But the front's CPU did not measurably move (244, 203, 212 µs against 217,
218, 210), and its memory doubled, so we left it out. That one was not committed: it is two lines.

## A queue that the lag could not see

After batches left the serving threads, `--mode direct --overload --rate 9121 --seconds 10` failed to recover in three
runs of five, and took 7 s in another (2 server cores of a shared Xeon). Some seconds into the rush the front stopped
refusing, while it held 8,000 connections, which was all that the phones would open. We first suspected the kernel's
queue of connections, but it was short and never overflowed.

Receipts now came from another thread. Tokio keeps such wakings in a second queue, which gets one turn in 31 while the
thread has work of its own. So new handshakes overtook finished check-ins, and the task that times the queue, which is
in the first, saw no wait. That queue now gets every second turn.

| | Goodput | p99 of the saved | Front's peak | Recovery |
|---|---|---|---|---|
| `direct`, before | 84 to 108% | 0.7 to 5.0 s | 127 to 388 MB | 1 s, 7 s, and never, thrice |
| `direct`, after | 117, 121% | 215, 208 ms | 73, 75 MB | 1 s, 1 s |
| `pooled`, 50,000/s, before | 117, 129% | 3.0, 2.4 s | 250, 264 MB | 2 s, 2 s |
| `pooled`, after | 79, 114% | 606, 434 ms | 106, 96 MB | 1 s, 1 s |

Refusals in `pooled` were [still slow](refusing-quickly.md), with a p99 of 791 and 258 ms. With no overload, five pairs at 50,000/s cost about the
same (32.3 to 36.5 µs before, 30.8 to 38.5 after), but the p99 was higher in each: 73, 85, 77, 63 and 60 ms became 101,
187, 83, 81 and 72. Other changes lay between the two builds, and the machine was busy, so we do not know that this is why.

## Clients that hold on

An HTTP/2 client could leave 256 long answers untaken. Our first bound, of 8 MB a connection, refused a test's burst of
honest requests. Now each connection has 4 MB, and beyond that they share 256 MB; an answer that the site keeps anyway is
not counted. And 256 connections could hold every permit with bodies that never came. A share for each connection would
not help, since those who came first keep theirs. So while over half are taken, a body that has been awaited for a second
fails, unless it is its connection's only one. To starve a relay now takes a flood, which we do not defend against.
