# What a phone's connection costs the relay

**Problem.** Once a token lasts for many days and uploads travel in bundles, the relay's connections are most of a check-in. All figures are from an EPYC with
IFMA that was **heavily** loaded with other work, unless they say otherwise, and it had no hardware counters. Shares of a profile are steadier there than
microseconds. To compare two builds, we ran them at the same moment on the same cores.

## The profile

Percent of the relay, in `tally bench --mode direct`, with the TLS that real phones ask for.

| | Kernel | Allocation | HTTP | Runtime | P-256 | ML-KEM | X25519 | Rest of TLS | Other |
|---|---|---|---|---|---|---|---|---|---|
| Before | 39 | 10 | 9 | 5 | 6 | 6 | 4 | 13 | 9 |
| After | 35 | 14 | 4 | 4 | 8 | 9 | 4 | 15 | 7 |

We had expected cryptography to lead. Public-key work was a sixth. The rest is many small things that run on cold caches.

## What we changed

- **HTTP/1.1 for a client that offers both.** HTTP/2 costs a phone's two requests its settings, their acknowledgements, two header tables and more buffers.
  A client that offers only `h2`, as a CDN can, still gets it. Fronts prefer HTTP/2 as before, since their callers are relays.
- **The relay closes with the receipt.** The answer, TLS's farewell and the FIN are held back so as to share a packet. Before, the relay woke and read once more
  to learn that the phone had gone. A real phone would also have kept the idle connection.
- **A socket is registered once, and only when it must wait.** It used to be registered by the accepting thread, and again if another served it. The hello is
  now read at once, and an answer is written without first asking whether it would fit.
- **New connections are handed to a thread up to 32 at a time**, with one waking. The kernel is no longer asked for the caller's address.

We made these together, so we cannot say what each gave. At 1,500 a second each, side by side, the relay took 249 µs before and 171 after. A second pair, in
which the old build was refusing, had 358 and 200.

## What we left

- **mimalloc**, for the third time, and for C's allocations too (`1e1a89f`, removed in the commit after it). Side by side it took 165 and 194 µs against 171 and 200. On
  a quiet EPYC without IFMA, in overload, it took 251, 191 and 250 against 243, 268 and 221. A front's memory went from 43 MB to about 80. Allocation was still 9% of
  the profile, so we think that the cost is first touching cold memory, whoever hands it out.
- **Our own HTTP/1.1 and event loop.** hyper and tokio are now 8% together. The enclave needs hyper anyway, so we would add a parser's worth of risk and delete
  nothing. It was not built. With rustls's unbuffered interface it could also save two buffers for each connection, and that is the next thing to try.
- **Another library for P-256.** A third of the signature is one modular inversion, so the most to gain is about 3%. It was not built.
- X25519 was [in lanes already](working-in-rounds.md), and views were already made once for each size. Sessions are never resumed.

## The whole check-in

µs of CPU for each `direct` check-in with every server counted, on four cores, in turn. The new code includes the token for a run of days, which is most of the
operator's gain. Other work shared those cores, and five of the last six runs refused some check-ins, so these are not capacities.

| | All servers | Relay | All but the relay |
|---|---|---|---|
| `e72b7f2`, 1,500 a second | 1,458, 1,498, 1,226 | 584, 616, 487 | 874, 882, 739 |
| Now, 1,500 a second | 530, 470, 470 | 225, 205, 190 | 305, 265, 281 |
| `e72b7f2`, 1,800 offered | 1,324, 1,458, 1,346 | 517, 617, 555 | 808, 840, 792 |
| Now, 7,000 offered | 362, 333, 336 | 222, 212, 207 | 140, 122, 129 |

At a low rate the operator's part is mostly what a batch and a release cost, however little they hold. [The benchmarks](../docs/benchmarks.md) have quiet runs.
