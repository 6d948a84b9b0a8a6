# Making the benchmark able to fail

Five bars could not be read from `tally bench`: it either did not measure them, or could not have shown a miss. The
figures of the first five sections are single runs on a 32-core Xeon that was busy with other work (a load average of 20 to 110). They
explain choices, and are not results; those are in [earlier-benchmarks.md](earlier-benchmarks.md). The last two sections are results, from a quiet machine.

## Overload: the generator was the queue

**Problem.** At twice the capacity we reported a goodput of 121% and a front of 121 MB. But each thread kept at most 256
check-ins in progress and held back the rest, so the generator did the admission control that we credited to the front.

**Choice.** A thread now opens another connection when its streams are all in use, up to 128, as a relay does. The first
run, 40,000/s on two cores, showed what had been hidden: 1,212 refused, 183,115 unanswered after 5 s, a front of 428 MB,
and a p99 still at 1.8 s ten seconds after the rush. The queue had formed in the sockets, ahead of the batcher's bound.

A refusal used to be any failed view, which took a broken connection for a polite answer. It is now a 503 with
`Retry-After`. For an upload it must also say `overloaded`: `no_quorum` is a 503 too, but may have been counted. Refused
uploads are left out of the tally, so a front that refused one and passed it on would fail the run.

**The generator's cost.** We expected the tally and its allocations to matter. A profile of sealing gave them about a
tenth, and X25519 three quarters. Sealing ahead of time would have needed each upload's slot in advance, and gigabytes.
Making the key exchanges sixteen at a time, with the aggregator's own vector code, took a preloaded upload from about
48 to 25 µs. Fourteen threads then offered 120,000/s with the busiest at 67%.

## Pairs: two living clusters

Separate runs of even and hot keys had differed by 1.31× and 0.95×, against a bar of 1.1×. Alternating fresh clusters
would cure that, but 40 million ids take minutes to send each time. So both clusters stay up, with their clocks stopped
between turns. In one run the control's own cost drifted from 57 to 77 µs, while the five ratios lay between 0.88 and
1.11, with a median of 1.01.

## A checkpoint inside the measured time

A replica checkpoints after 64 MiB of log, which takes minutes at 3,000/s. A smaller interval would have made the
checkpoint smaller too. Instead we send uploads until the leader has written two, which gives their distance, and then
stop that far short of the third. Aimed at 12 s, the two live replicas' came at 7.8 and 14.1 s. The worst second around
them had a p99 of 54 ms, against 34 ms for the whole run: the whole run's p99 cannot answer this bar.

## A million cohorts

The old job had no noise and k = 1, and only some of its cohorts had data, so it skipped most of the work. It now has
noise and k = 50, and 64 cohorts to an upload so that 3.6 million uploads fill it. 999,934 cohorts were released, and all
20 jobs were read 2.3 s after the close, where the old figure was 0.5 s. Nothing had to change.

## Ledger reads

A view's URL names the size of the phone's last checkpoint, and a cache may keep it for 60 s. So the misses are at most
one a minute for each size that some phone holds, however many phones there are. With 8,426 entries:

| Phones a second | Hits | Reaching the front, each second | Reaching the ledger, each second |
|---|---|---|---|
| 3,000 | 95.9% | 124 | 6.9 |
| 30,000 | 99.5% | 143 | 6.9 |

So we left the URLs alone. **The hit rate depends on the log's age.** We spread a tenth of the phones evenly over every
size in its history, which is harsher than life: real tails thin out, and a log grows several entries at a time. On that
model, by arithmetic, 30,000/s falls below 99% at about 18,000 entries, or four months. The cheap remedy would be to let
caches keep the views of old sizes for five minutes, the interval at which an idle checkpoint is renewed. We did not,
since a miss costs the front one proof and the ledger nothing.

## The enclave split: a small cost on a drifting machine

**Problem.** [The split](an-enclave-without-io.md) may add at most 5% to a check-in, but runs of one build differ by more than that. A search for the capacity would add its own 4% of error, so we fixed the rate.

`tally bench --json --mode direct --rate 2500 --seconds 12` ran on `4cca007` and `43ba754` in turn, on an otherwise idle EPYC virtual machine without AVX-512 IFMA. These are all the runs, in order.
Each saved all of about 30,000 check-ins, and checked 86 to 90 exact numbers. CPU is in µs for each check-in. It is counted by process group, and a list of processes in each run showed every enclave in its host's group.

| Pair | All servers: before | After | Aggregators: before | After | Relay and issuer: before | After | p99, ms: before | After |
|---|---|---|---|---|---|---|---|---|
| 1 | 448 | 471 | 110 | 124 | 296 | 304 | 73 | 76 |
| 2 | 476 | 484 | 116 | 127 | 315 | 313 | 75 | 76 |
| 3 | 493 | 491 | 119 | 127 | 329 | 320 | 78 | 77 |
| 4 | 505 | 534 | 123 | 140 | 336 | 345 | 79 | 79 |
| 5 | 522 | 515 | 129 | 133 | 346 | 337 | 82 | 78 |
| 6 | 529 | 490 | 127 | 127 | 354 | 318 | 83 | 78 |
| 7 | 518 | 501 | 126 | 129 | 345 | 327 | 79 | 77 |

The same build went from 448 to 529 µs in five minutes, so the totals cannot show a change of a few per cent: the pairs' ratios run from 0.93 to 1.06, with a median of 1.00.
But the relay and the issuer did not change, so they measure the machine's speed during each run. The aggregators took between 0.358 and 0.372 of their time before the split, and between 0.393 and 0.408 after it.
Those ranges do not overlap. The medians differ by 9%, which is about 11 µs, or 2% of the whole.

## The headline after the split

`tally bench --json --mode direct --tls phone --seconds 8` ran on `e72b7f2` and `7695885` in turn, on the same kind of machine. These are all the runs, in order. None refused a check-in or left one unanswered,
each checked 44 to 46 exact numbers, and no thread of phones was over 23% busy. The columns from CPU to the floor are µs for each check-in.

| Commit | A second, for each core | CPU | Operator | Relay | Issuer | Aggregators | Front | Ledger, witnesses | Floor | p99, ms | Saved |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `e72b7f2` | 392 | 2,346 | 1,626 | 720 | 1,243 | 210 | 99 | 75 | 867 | 63 | 6,292 |
| `7695885` | 1,705 | 465 | 225 | 240 | 75 | 116 | 11 | 22 | 184 | 90 | 27,468 |
| `e72b7f2` | 377 | 2,445 | 1,729 | 715 | 1,351 | 207 | 94 | 78 | 897 | 67 | 6,054 |
| `7695885` | 1,489 | 515 | 253 | 262 | 81 | 133 | 13 | 27 | 183 | 91 | 23,937 |
| `e72b7f2` | 342 | 2,432 | 1,724 | 708 | 1,321 | 227 | 100 | 76 | 871 | 59 | 5,498 |
| `7695885` | 1,688 | 465 | 227 | 239 | 73 | 118 | 11 | 25 | 182 | 91 | 27,116 |

The three pairs give 4.4, 3.9 and 4.9 times the rate, for 1/7.2, 1/6.8 and 1/7.6 of the operator's CPU. So each pair meets both bars.

That comparison favours the faster build, which spreads its fixed costs over more check-ins. So each turn began with a run at an equal rate, `--rate 1500 --server-cores 6`:

| Commit | CPU | Operator | Issuer | Aggregators | p99, ms |
|---|---|---|---|---|---|
| `e72b7f2` | 2,415, 2,589, 2,226 | 1,659, 1,785, 1,542 | 1,369, 1,471, 1,272 | 161, 173, 148 | 54, 55, 52 |
| `7695885` | 581, 630, 612 | 329, 355, 346 | 80, 85, 82 | 169, 183, 177 | 74, 75, 75 |

There the operator pays 1/5.0, 1/5.0 and 1/4.5, **which misses the sixth**. Nearly all of his saving is the issuer's. The aggregators cost a little more than the baseline's, and the p99 is 20 ms longer.

Before the split, `54abd62` had done 1,437, 1,838 and 1,458 for each core, with medians of 522 µs in all and 249 for the operator, or 335 at the equal rate. Those runs were on another machine, and their range
holds all three of the new ones, so we claim no gain from 1,458 to 1,688. Light TLS was not measured again.
