# A round's handshakes and writes are done together

Figures are from a Xeon with IFMA that was busy with other work, where the same binary varies by a tenth between runs.
Shares of a profile are steadier than microseconds there. [The earlier benchmarks](earlier-benchmarks.md) have quiet runs.

## Every direct check-in shook hands twice

`direct` missed its bar, and we had no profile of it. The first that we took had ML-KEM in it, though our phones offer
X25519 and [we had written](front-threads.md) that the front takes the client's first choice. **That was false.** rustls
ranks groups by strength, and sent every phone back for a post-quantum share. So each check-in had paid a round trip and
a key encapsulation more than we said, and so had the floor. We had fixed one side of a retry and never checked the other.

The front now has a TLS configuration for each group, and picks by the client's first. A test asserts that no group
needs a second hello. A phone whose system prefers the hybrid still gets it.

## X25519 for several handshakes

It was then 18% of the front. We had ruled batching out, because it seemed to need one secret for many connections and
a look inside the hello. Neither is so. Each lane can have a secret of its own. And the share need only be *guessed*, by
its four-byte prefix: rustls still parses the hello, and an exchange is used only for the share that rustls asks about.
X25519 fell to 9% of a smaller total. The key schedule's HMAC is now RustCrypto's, which has less to set up.

Connections first waited for each other with tokio's `yield_now`. That also polls for new events, so a busy thread
never took its break, and looked overloaded at 60% load: 3,593 of 32,000 check-ins were refused. They now only go to
the back of the queue.

| `--mode direct --rate 4000`, in turn | Front, µs | p99, ms |
|---|---|---|
| Before | 163, 246 | 36, over 5,000 |
| After | 133, 123 | 42, 42 |

## HTTP/2 wrote once for each view

The kernel had 27% of a pooled check-in. The library flushes after any body over 256 bytes, and hyper spawns a task
for each stream. Now a connection polls its own streams, and ignores flushes until the round's answers are all there.
The kernel's share fell to 9%, and the front from 25.5, 22.6 and 25.7 µs to 20.1, 19.7 and 20.5.

## Saying no early

With a generator that opens more connections as a relay would, twice the capacity brought the front down: 183,115
check-ins unanswered, 428 MB, and no recovery in 10 s. Its only bound was on uploads that wait for a group, but the queue
was in sockets that it had not read yet.

- *A lower bound on waiting uploads* was rejected by arithmetic: a refused upload has already cost the front all that
  a saved one does, which leaves about 60% of the goodput.
- *How long a thread has gone without a break* was the first signal built. It says that a thread is full, not that
  anyone waits.
- **Chosen:** refuse the *view*, when a task waits over 20 ms for its turn on a thread that has had no break for 100 ms,
  or when every group in use is both late and crowded. The phone has then sealed nothing, and check-ins that have begun
  are finished first. An election alone does not trigger it at today's peak.

On one core, offered 44,000/s: 30,800/s saved, refusals in 30 ms at the median, none unanswered, 80 MB, and the p99 held
again a second after the load fell.

## The slowest refusals

They missed our limit of 100 ms. We blamed the 100 ms without a break that a thread waits before it refuses, and tried 25.
`72bd743` on the idle Xeon, `--mode pooled --overload --rate 55000 --seconds 5`, in turn:

| | Refusals' p50, ms | Their p99 | Saved a second |
|---|---|---|---|
| 100 ms | 50, 41, 46 | 237, 178, 167 | 57,032, 56,259, 65,110 |
| 25 ms | 41, 36, 40 | 207, 121, 432 | 53,149, 58,972, 56,069 |

So that is not the cause, or not all of it, and we changed nothing. In a profile of the overloaded front, HTTP/2 had 39%,
allocation 15%, the kernel 11% and copying 8%. A refused view pays for those too, but that does not explain the tail.
[A trace later did](refusing-quickly.md), and the rule above was replaced.
