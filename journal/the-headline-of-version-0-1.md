# The headline of version 0.1

These figures are from two server cores, and from before [the benchmark was mended](an-honest-benchmark.md). They cannot be compared with later ones.

## What the fixes cost

`998b8ca` is the commit before [the fixes to the bugs that a review found](README.md), `fcad096` has most of them, `986704a` has more, and `f74db165` has all but the last two.
Each of the three was compared with `998b8ca` on a fresh and otherwise idle EPYC virtual machine of 32 cores, in runs 1 to 6, 7 to 12 and 13 to 18.
In each comparison both commits ran `tally bench --mode direct --seconds 8` three times, in turn and with no warm-up. These are all the runs, in order.

| Run | Commit | Check-ins a second for each core | p50, ms | p99, ms | CPU for each, µs | The operator's part, µs | The witnesses' part, µs |
|---|---|---|---|---|---|---|---|
| 1 | `998b8ca` | 1,804 | 52 | 99 | 464 | 222 | 6 |
| 2 | `fcad096` | 1,299 | 57 | 90 | 590 | 315 | 45 |
| 3 | `998b8ca` | 1,485 | 52 | 90 | 532 | 256 | 8 |
| 4 | `fcad096` | 1,076 | 61 | 96 | 709 | 389 | 55 |
| 5 | `998b8ca` | 1,384 | 55 | 99 | 560 | 277 | 10 |
| 6 | `fcad096` | 1,171 | 59 | 94 | 635 | 350 | 55 |
| Median of 1, 3 and 5 | `998b8ca` | **1,485** | 52 | 99 | 532 | 256 | 8 |
| Median of 2, 4 and 6 | `fcad096` | **1,171** | 59 | 94 | 635 | 350 | 55 |
| 7 | `998b8ca` | 1,236 | 54 | 85 | 589 | 292 | 11 |
| 8 | `986704a` | 879 | 53 | 82 | 628 | 364 | 54 |
| 9 | `998b8ca` | 1,477 | 54 | 93 | 544 | 267 | 8 |
| 10 | `986704a` | 1,158 | 58 | 93 | 641 | 346 | 42 |
| 11 | `998b8ca` | 1,370 | 56 | 95 | 576 | 281 | 10 |
| 12 | `986704a` | 1,384 | 54 | 90 | 543 | 291 | 36 |
| Median of 7, 9 and 11 | `998b8ca` | **1,370** | 54 | 93 | 576 | 281 | 10 |
| Median of 8, 10 and 12 | `986704a` | **1,158** | 54 | 90 | 628 | 346 | 42 |
| 13 | `998b8ca` | 1,644 | 54 | 99 | 503 | 243 | 7 |
| 14 | `f74db165` | 938 | 63 | 94 | 742 | 438 | 70 |
| 15 | `998b8ca` | 1,444 | 54 | 91 | 541 | 262 | 8 |
| 16 | `f74db165` | 1,007 | 58 | 89 | 625 | 378 | 72 |
| 17 | `998b8ca` | 1,756 | 50 | 90 | 460 | 219 | 6 |
| 18 | `f74db165` | 831 | 59 | 93 | 760 | 463 | 73 |
| Median of 13, 15 and 17 | `998b8ca` | **1,644** | 54 | 91 | 503 | 243 | 7 |
| Median of 14, 16 and 18 | `f74db165` | **938** | 59 | 93 | 742 | 438 | 72 |

**The fixes together cost 43% of the capacity**, by the medians. The three pairs gave 43%, 30% and 53%, and the two commits' ranges do not overlap.
The virtual machine's processors waited 3, 9, 48, 15, 1 and 19 s for its host's in runs 13 to 18, so the size of the cost is rough.
A comparison at `7c7b7c74`, which is not in the table, gave 1,147, 1,202 and 1,250 against 1,511, 1,474 and 1,643, or 20%.

At `fcad096` the cost was 21%, with 28%, 28% and 15% in the three pairs, and all its runs were slower than runs 1, 3 and 5.
At `986704a` it was 15%. There the pairs gave 29%, 22% and a gain of 1%, and the two commits' ranges overlap, so that figure is rough.
The runs do not show that `fcad096` and `986704a` differ: they were not compared directly, and the median of `998b8ca` itself moved by 8% between the comparisons.

No check-in was refused or unanswered in the eighteen reported trials. During run 4 the virtual machine's processors waited 30 s in all for its host's, against 1 to 3 s in the rest of runs 1 to 6.
In runs 7 to 12 they waited 30, 12, 15, 11, 9 and 1 s, so the fastest run of `986704a` was also the least disturbed.
While searching for the capacity, five trials of run 7, six of run 8 and one of run 10 had a p99 of 5 s, which is what a check-in that was not saved counts as.
In runs 7 and 8 that happened at rates that the same commits held in their other runs, and it drove both results down. The cause was not established.

No fix was timed alone. The clearest change is at the witnesses, two of which had to sync a watermark before each round of receipts ([K2](bugs/k2-a-rollback-went-unseen.md)). Receipts have since come to wait for [three](bugs/k22-one-forgetful-witness-hid-a-rollback.md).
They also wait for [one more round of calls to the witnesses, and one more commit](bugs/k2l-a-shut-out-copy-speaks-through-the-fourth-witness.md), which of these commits only `f74db165` includes.
The other servers' CPU for each check-in rose too, but a lower rate spreads their fixed costs more thinly, and the commits were not compared at an equal rate.

The baseline below was not run again. Against its earlier figures, `f74db165` does 2.5 times as many, which **misses** the bar of 3. The operator pays about a quarter, which **misses** the bar of a sixth.

## Against the baseline, before the fixes

These are medians of three alternated runs on an EPYC without AVX-512 IFMA, with real phones' TLS and a new connection for each check-in. Each run searched for its own capacity.
The baseline is `e72b7f2`: the servers of `22d04f1`, under this benchmark. It is compared with `7695885`, which has post-quantum uploads and runs each aggregator as an enclave and a host.

| | Baseline | `7695885` |
|---|---|---|
| Check-ins a second for each core | 377 | **1,688** |
| The three runs | 392, 377, 342 | 1,705, 1,489, 1,688 |
| CPU for each, µs | 2,432 | 465 |
| The operator's part, µs | 1,724 | 227 |
| The operator's part with both at 1,500 a second on six cores, µs | 1,659 | 346 |

That is 4.5 times as many, against a bar of 3. The operator pays under a seventh, against a bar of a sixth. But a higher rate spreads the fixed costs more thinly, and at an equal rate he pays **about a fifth**, which misses that bar.

The relay takes about 240 µs, the three aggregators 118, the issuer 75, the ledger and witnesses 25, and the front 11. The floor is 183. The journal has [these runs](measuring-the-bars.md#the-headline-after-the-split),
and says [what is left](what-is-left-in-a-check-in.md).

Runs of one build can differ by a quarter, so figures from different days show only large changes. `--tls light` was last measured on `b857bea`, before uploads were post-quantum and before the enclave
was split from its host. It did 2,012 for each core, against the baseline's 451.
