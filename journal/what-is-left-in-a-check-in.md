# What is left in a check-in, and what we could take out

**Problem.** A check-in cost about three times its floor, and at 1,500 a second the operator's part was nearly twice what it is at capacity. We looked for a design that avoids a large cost,
and found only small ones. Figures are µs of CPU for each `direct` check-in, on two cores of a quiet virtual machine with AVX-512 IFMA, which had no hardware counters.

## Two rates tell the fixed costs from the rest
One run of `3f21502` at each rate, and the line through the two:

| | Relay | Aggregators | Issuer | Ledger and witnesses | Front |
|---|---|---|---|---|---|
| At 1,500 a second | 300 | 217 | 94 | 80 | 36 |
| At 4,000 a second | 240 | 107 | 70 | 28 | 13 |
| For each further check-in | 205 | 40 | 55 | 0 | 0 |
| Fixed, in ms for each second | 140 | 265 | 60 | 115 | 55 |

So a third of the two cores went on things that do not grow with the load. A bundle costs about 3 ms on its way through the front and three replicas, however little it holds. The ledger's share
is partly the benchmark's doing, since an hour lasts 2.5 s there. With hours of their true length, the ledger and witnesses took 35 where they had taken 66.

## What we changed
- **A thin bundle waits longer.** It leaves after 20 ms if it has 100 uploads, and otherwise when it should have, or after 45 ms. A fixed 45 ms would have spent a quarter of the p99 at capacity, where it saves least.
- **The issuer works in rounds of 10 ms, and syncs at most every 20 ms.** With rounds of 3 ms nearly every fetch had a waking and a sync to itself.
- **No bare acknowledgement follows a phone's hello**, since the answer carries it. That is one packet of about fifteen.

Three runs of each build in turn, both with post-quantum uploads:

| | All servers | The operator's part | Aggregators | Issuer | Front | p50, ms |
|---|---|---|---|---|---|---|
| 1,500 a second, before | 757, 729, 784 | 432, 417, 445 | 215 | 96 | 41 | 34 |
| After | 664, 683, 722 | **349, 359, 380** | 167 | 79 | 30 | 51 |
| 3,300 a second, before | 543, 544, 534 | 271, 266, 267 | 132 | 77 | 20 | 63 |
| After | 523, 510, 483 | **240, 235, 225** | 120 | 60 | 17 | 57 |

The operator pays 17% and 12% less. The price is 17 ms on a check-in at a low rate, and a p99 of about 55 ms for a token's fetch in place of 18 to 33. **The relay did not measurably change.**

## What did not help
The relay's 260 µs at 3,500 a second are spread thinly. In one profile the kernel had 34%, allocation 12%, ML-KEM and P-256 9% each, rustls 7%, SHA-256 5%, X25519 4%, and tokio and hyper 7% together.

| Tried | Result |
|---|---|
| mimalloc, for the fourth time | The relay took 247 against 244, from two runs each. The time moved into its own fast path, which suggests cache misses and not bookkeeping |
| Rounds of 6 ms at the relay | 238 against 247, within the noise, for 9 ms more at the median |
| Filling a thread to 80% before using another | 249 against 247 |
| libcrux's ML-KEM for the handshake | 20.1 for each encapsulation, against AWS-LC's 13.7 |
| Other libraries' P-256 | graviola signs in 14.2, AWS-LC in 15.6 and ring in 16.6 |

These were switches in a throwaway build, and were not committed.

## What we did not build
| Design | Would save | Why not |
|---|---|---|
| The first check of a token earns a MAC, which stands in for it on the other 15 days | About 22 | Groups would have to share a secret for 16 days, across upgrades, since a token picks another group each day |
| The enclave remembers the tokens that it has checked | The same | It would keep what links one day to the next |
| An issuer's key of three primes | Perhaps 10 | AWS-LC has none, so we would write the private operation ourselves |
| Choosing plain X25519 when a phone offers both | About 30 | Whoever records the relay's traffic could one day tie uploads to addresses |
| Our own HTTP/1.1 in place of hyper | Perhaps 20 | A parser that faces the Internet, for 4%. Most allocations are rustls's and AWS-LC's, and would stay |

None is worth over 6% of a check-in.
