# What limits a front on two cores

Figures are from a 32-core EPYC virtual machine without AVX-512, with 2 server cores and trials of 4 s, in turn. Several
ran side by side, and during the later trials the host was busy too: **differences under a tenth are noise**. The switches
for the settings that lost were a few lines each, and were not committed.

At the highest rate that held the p99, the two cores were 73 to 92% full in `direct` (5,700 to 7,100/s) and 71 to 87% in
`pooled`. The wait in the queue uses up the 100 ms before the cores are full, but there is no idle core to find.

## Refusing a view after its handshake

A profile of an overloaded front showed it shaking hands, which is most of a direct check-in's cost, and then refusing
the view. Any stall tipped it over. It now closes the connection before the handshake, and never refuses a connection's
first request for being behind itself. Also, hellos beyond the 64 that are computed together each went alone, so that a
rush cost more than a lull. They now wait for the next 64.

| `direct`, saved a second | Before | After |
|---|---|---|
| 6,400/s offered | 2,438, 6,257, 2,999 | 6,373, 6,291, 5,990 |
| 13,000/s offered (after: more cores for phones, and mimalloc) | 3,094, 3,164, 2,152 | 6,481, 6,566, 3,925 |

The p50 at 13,000/s was still 0.5 s or more. Waiting handshakes have since been bounded.

## HTTP/2 without hyper

hyper boxed and moved each stream's future twice. Now a connection drives the `h2` library itself, and an answer is
whole bytes. *The first version gained nothing*: it queued the answers while corked, but let the library encode them
uncorked, so each view was a write again, and the kernel had 26% of the profile instead of 11%. A test now counts writes.

| `pooled`, 38,000/s offered | Front, µs | Saved a second |
|---|---|---|
| hyper | 37.7, 27.8, 32.5 | 26,776, 33,566, 27,760 |
| h2 | 20.0, 20.5, 22.8 | 37,620, 36,940, 35,132 |

That flatters the change, since hyper's figure includes its refusals; unhurried, it cost 20 to 24 µs. Neither held the
p99 at this rate.

The rewrite also closed a hole. A connection's timeouts followed whichever of its streams had last begun or ended. A
request cancelled in its handler left the connection waiting "for us" for ever, and a quick answer put a slow one on the
client's clock. The turn is now worked out from all the streams. A cancelled request keeps its place until it is answered.

## Settings that we left alone

| `direct`, 3,000/s | Front, µs | p99, ms |
|---|---|---|
| The system's allocator | 239, 250, 238 | 42, 43, 43 |
| mimalloc, as in the rows below | 221, 259, 256 | 42, 44, 43 |
| With huge pages | 185, 230, 235 | 40, 42, 42 |
| Rounds of 1 ms | 278, 282, 260 | 38, 38, 37 |
| Rounds of 4 ms | 208, 224, 226 | 57, 56, 55 |
| A P-256 certificate | 233, 276, 257 | 42, 45, 43 |
| P-256, HTTP/2 and X25519MLKEM768, as a phone's own system would ask | 344, 405, 366 | 48, 55, 48 |

- Rounds of 4 ms save a tenth, but miss the bar of 50 ms. They stayed at 2 ms, until the change below.
- mimalloc, in a third try, again gained nothing that we could tell from noise. Nor did huge pages at 6,400/s (275, 230
  and 264 µs against 235, 231 and 269 for the system's allocator), where memory rose from 59-75 MB to 75-128.
- A lower priority for the serving threads, so that the aggregators go first, held 6,597, 6,260 and 7,108 a second against
  6,750, 6,057 and 6,389, and showed nothing at a fixed rate.
- Fat LTO with one codegen unit had not built in four minutes, and was not measured.
- **A real phone costs a front about half as much again as the benchmark's.** The X25519 half of its key exchange is
  computed together with the others'; we did not measure that gain alone.

## Batches off the serving threads

A batch was timed, sent and answered on the first serving thread, so each of its steps waited for a round. Three runs of
each, in turn, alone on the EPYC, with the switches of `f36229c`:

| | `direct`, 6,000/s: µs | p99, ms | `pooled`, 34,000/s: front, µs | p50, ms |
|---|---|---|---|---|
| Rounds of 2 ms | 268, 277, 286 | 75, 71, 73 | 24.5, 23.9, 24.1 | 68, 146, 137 |
| Rounds of 4 ms | 271, 260, 281 | 95, 70, 91 | | |
| And events looked for only between rounds | 275, 278, 259 | 98, 112, 81 | | |
| And batches elsewhere; `direct` with `TCP_DEFER_ACCEPT` | 271, 277, 236 | 73, 64, 55 | 20.5, 20.1, 24.7 | 47, 55, 143 |
| And each thread pinned to a core | 272, 285, 280 | 75, 79, 87 | 21.7, 21.0, 24.4 | 95, 148, 115 |
| Unpinned, rounds of 6 ms, lingering 30 | 263, 272, 287 | 93, 94, 101 | | |

We had expected longer rounds to save CPU in `direct`. Near capacity they save nothing, since a round is long anyway.
Moving the batches buys back the latency of longer rounds, which do help `pooled`. We took that and rounds of 3 ms.
Deferred accepts were not measured alone, and are left out: they need `unsafe`, and a hello that follows its connection
at once is read in the same round either way. No `pooled` run held the p99 at this rate.

## The floor

With too few cores driving it, the floor's server woke for each request, and the floor read high. It now naps 5 ms when it
runs out of work. With six phone cores at 3,000/s it read 215, 220 and 194 µs against 192, 220 and 204 before; ahead of
the searches, 185, 200 and 200 against 210, 222 and 202. So the gain, if any, is small there.
