# Earlier benchmarks

These runs were made up to `22d04f1`, when the benchmark had no relay and no tokens unless it was asked, and never counted the issuer.
The method, the options and the bars are described as they were then. [The manual](../docs/benchmarks.md) has the present ones, and
[benchmarking-the-default.md](benchmarking-the-default.md) says why they changed.

These are medians of three alternated runs, with all eleven server processes sharing two cores, and no relay or tokens:

| | `baseline` | `0b57c9d` | |
|---|---|---|---|
| `direct`, check-ins/s per core | 1,545 | 3,186 | 2.1 times |
| `pooled`, check-ins/s per core | 7,247 | 15,460 | 2.1 times |
| `direct`, CPU for each | 513 µs | 250 µs | |
| `pooled`, CPU for each | 119 µs | 57 µs | |

[Linear growth](#from-1-to-8-groups) to eight groups is missed. So were [three other bars](#the-bars), in some runs.
[A relay and tokens](#what-a-relay-and-tokens-cost), which a deployment has by default, cost more.

## Method

- **Servers.** Every trial starts a fresh cluster: a front, three aggregators, three ledger replicas and four
  witnesses, with fsync on. They are pinned to `--server-cores` (2), and the phones to the other cores, over loopback.
- **Load.** Arrivals are Poisson and never wait for the servers. The data is fresh and random, with the 20 jobs and
  uneven keys of `workloads/peak.toml`. A check-in is a GET of the view, as from a phone last seen a day ago, and a
  POST of a newly sealed upload. A slot closes every `--hour-s` (2.5) seconds.
- **Modes.** In `direct`, each check-in opens a TCP and TLS connection. In `pooled`, they share long-lived ones, as
  from a relay or a CDN: each thread opens another when its 256 streams are all in use, so no queue forms on its side.
  `phones_busy` is the load of the busiest thread. Near 1, the generator was the limit.
- **Latency** runs from when a check-in was due to its checked receipt. One that was not saved counts as 5 s. It is also
  kept for each second, and `events` lists each checkpoint and close with the ids then open and the worst p99 within a
  second of it. `--across-checkpoint` fills the log beforehand so that one falls due, at its usual size.
- **Capacity.** Without `--rate`, trials of 4 s search for the highest rate that holds the p99. A trial of
  `--seconds` confirms it, and is repeated 5% lower until it holds. We used 10 s, not the default 20. The last trial
  is the one reported, so its p99 is under the limit by construction; the plot shows all the others.
- **CPU** is the kernel's count for every server process, from the first arrival to the last release.
- **Correctness.** Every release is compared with a tally of the receipts: exactly for jobs without noise, and within
  the noise for the rest. A wrong release fails the run.
- **The floor** is measured in the same run with bare libraries: one GET and one POST served by hyper over that kind of
  connection, and one HPKE open. It has no replication, disk or counting. `ratio` is the CPU over the floor.
- **A relay.** With `--relay on`, phones call a relay, in that mode, and it calls the front. It shares the servers' cores and **is counted in
  every total**, though another party would pay for it; `cpu_us_by_role` has it apart, and the gateway is part of `front`. The floor has no
  relay or second key exchange in it. `encapsulated` sends each upload by Oblivious HTTP, and `whole` the view too.
- **Tokens.** With `--tokens on`, every upload carries a token of its own, which aggregators check and spend, and the floor
  gains one bare RSA check. The generator signs them as it goes, under a 2,048-bit key that it puts on the ledger. That key has 32
  small primes, which makes signing cheap and changes nothing for whoever checks. `issuer_us_per_token` is measured apart, on
  the real issuer with a real key, over that kind of connection, and is in no other figure.
- **Overload.** `--overload` offers one cluster 70% of its capacity, then twice it, then 70% for 10 s. Goodput is the
  receipts that came during the rush. A refusal is a 503 with `Retry-After`, or in `direct` a close before the
  handshake, and must not have been counted. Refusals are fast if there are some, their p99 is under 100 ms, and under
  1% go unanswered. Memory is bounded if the front's peak grows by under a quarter in the second half. Recovery is the
  first second from which the p99 holds.
- **Pairs.** `--pairs 5` keeps two clusters up on the same cores, and offers them the load in turn. The control has 20
  jobs, no ids, and even keys in place of `--keys hot`. The figure is the median ratio of their CPU.
- **A large release.** `--large-release --ids 40000000` adds a noisy job with keys of 32 bytes and k = 100, and fills its window. A fifth of the uploads name
  one of a million keys, by Zipf's law. The window's last slot closes while check-ins go on, and so do small jobs' windows, then and during the sort. Each delay
  runs from the close in the ledger to having read the release. Memory is the most that any aggregator gains over what it held just before.
- **The pause.** `cargo run --release -p counting --example cost` counts rounds of 1,024 uploads on one core, for the heaviest offers of nine shapes that are admitted.
- **Ledger reads.** `--reads 3000,30000 --seconds 60` puts nginx before a front, on the real clock, with eight weeks of
  entries in the log. Of the phones, 89% were last seen 12 to 36 hours ago, 10% at any time in those weeks, and 1% never.
  Each rate starts with an empty cache and lasts one cache lifetime. The ledger's replicas count their own requests.

**The machine** is an otherwise idle virtual machine: 32 cores of an AMD EPYC at 2.45 GHz **without AVX-512 IFMA**,
125 GiB, Linux 6.18, ext4 (a synced 4 KiB write takes 0.2 to 0.3 ms), Rust 1.95. Its host has other tenants, and the
floor alone varies by a fifth or more between runs. Trust no difference smaller than the ranges below.

## This version against `baseline`

`baseline` is `53543c1`. We measured it with two later commits cherry-picked, `70d0d07` and `03c1714`, which change
only the load generator (build it without `--locked`). "This version" is `0b57c9d`. They ran in turn.

| Mode | Version | Check-ins/s | p99, ms | CPU, µs | of which front | aggregators | Floor, µs | Ratio |
|---|---|---|---|---|---|---|---|---|
| `direct` | `baseline` | 3,090 | 61 | 513 | 383 | 115 | 342 | 1.50 |
| | | 3,588 | 86 | 478 | 361 | 102 | 270 | 1.77 |
| | | 2,675 | 47 | 562 | 408 | 135 | 318 | 1.77 |
| | this version | 6,339 | 69 | 250 | 199 | 42 | 223 | 1.12 |
| | | 6,371 | 97 | 283 | 227 | 47 | 213 | 1.33 |
| | | 7,374 | 81 | 245 | 198 | 40 | 217 | 1.13 |
| `pooled` | `baseline` | 14,502 | 57 | 117 | 59 | 55 | 66 | 1.79 |
| | | 14,493 | 49 | 119 | 60 | 56 | 62 | 1.94 |
| | | 13,817 | 39 | 123 | 61 | 58 | 71 | 1.73 |
| | this version | 30,919 | 57 | 48 | 22 | 24 | 49 | 0.99 |
| | | 31,136 | 87 | 58 | 26 | 30 | 53 | 1.09 |
| | | 27,452 | 65 | 57 | 26 | 28 | 49 | 1.15 |

During this version's third run, the machine's cores waited 245 s in all for the host's; in no other, over 40 s.
A fourth run, made for the bars, gave 5,732/s `direct` (294 µs, ratio 1.33), and its `pooled` search did not end (note 2 below).
The medians of `862ef49` were 6,693/s at 244 µs and 30,655/s at 51 µs.

The two versions were not asked quite the same thing:

- `pooled` is HTTP/1.1 at `baseline`, and HTTP/2 now.
- The simulated phones offered X25519MLKEM768 at `baseline`, and offer X25519 first now. **A phone whose system asks for
  the former, with HTTP/2 and a P-256 certificate, costs a front [about half as much again](front-capacity.md).**
- The floor uses the same algorithms and HTTP version as the front, so it fell too.
- The floor does one X25519 at a time. We do [several at once](x25519-in-batches.md), for uploads and
  [for handshakes](working-in-rounds.md), which is how a ratio can be near 1 with replication and disks in it.

![The p99 against the rate offered, for both versions and both modes](earlier-benchmarks/latency.svg)

Each point is one trial of the searches above. Points at 5,000 ms are trials in which over 1% were not saved.
`earlier-benchmarks/plot-latency`, which needs matplotlib, draws it from [latency.csv](earlier-benchmarks/latency.csv).

On a Xeon with AVX-512 IFMA, `pooled` at 50,000/s cost 28, 31 and 27 µs at `316f3a7`, with p99s of 49, 264 and 46 ms.

### The daily peak

`tally fleet --workload workloads/peak.toml` runs whole phones at 3,000/s for 60 s, with lost requests, hostile phones and
analysts, and pins nothing. One run each of `7d2cc4a`; both acknowledged all 179,838 check-ins and broke no promise.

| | p50, p99, ms | Server CPU for each, µs | of which front | aggregators | relay | issuer |
|---|---|---|---|---|---|---|
| Plain | 32, 49 | 349 | 252 | 80 | | |
| `--relay on --tokens on` | 84, 269 | 1,952 | 65 | 113 | 498 | 1,257 |

In the second the run kept about 21 of the 32 cores busy, so its latency may be partly the simulator's.

Killing the leader (`tally bench --mode direct --rate 3000 --server-cores 6 --fault kill-leader`, `0b57c9d`) stopped receipts
for 535 ms. Nothing was refused or lost, and the p99 over 10 s was 461 ms.

## The bars

The first two rows are from the runs above. The rest **have one run each**, unless several figures are given, on the same kind of machine, of the commit named.

| Name | Bar | Result | Figure | Commit |
|---|---|---|---|---|
| `direct` | At most 1.3 floors | **missed in two runs of four** (1) | 1.12, 1.33, 1.13, 1.33 | `0b57c9d` |
| `pooled` | At most 1.6 floors | met | 0.99, 1.09, 1.15 | `0b57c9d` |
| `fleet` | 3,000/s, a replica down, 40 million ids: p99 under 50 ms, 1.5 GB | met | 41 ms, also around a checkpoint and a close; 1,219 MB | `0b57c9d` |
| `everyone` | 30,000/s, 100 jobs, at most 24 cores: p99 under 100 ms | met | 56 ms on 12 cores | `0b57c9d` |
| `jobs` | 20 to 100 jobs: at most 1.5× the CPU | **missed in one run of four** (4) | 1.67× (five pairs, 0.76 to 2.07), with 22,936 not saved; then 1.13, 1.23 and 1.08×, of two pairs each, with all saved | `0b57c9d` |
| `ids` | No ids to 40 million: at most 1.1× | met | 1.02× (0.96 to 1.08) | `97982db` |
| `hot` | Even keys to one cohort: at most 1.1× | **missed** (4) | 1.00× (0.64 to 1.08), but 1,237 not saved | `0b57c9d` |
| `overload` | Twice the capacity: 80% goodput, bounded memory, recovery | met (2) | 140, 174 and 84% of 31,000/s; none unanswered; front at most 69 MB; recovered within 1 s | `0b57c9d` |
| | The same: refusals' p99 under 100 ms | met | 55, 55 and 53 ms | `0b57c9d` |
| `overload-direct` | Report the goodput | | 94% of 5,788/s (132% at `862ef49`); refusals' p99 68 ms; recovered in 1 s | `0b57c9d` |
| `rejoin` | A wiped replica, 40 million ids: under 60 s, p99 under 100 ms | met | 8.3 s, 52 ms | `0b57c9d` |
| `release` | Close to release, with a million cohorts: under 5 s | met | 2.1 s, with 999,944 released | `0b57c9d` |
| `phone` | 6 KB, 3 round trips, 2 ms of CPU | met | 2,870 bytes, 2 round trips, 0.7 ms | `0b57c9d` |
| `reads` | Over 99% hits behind nginx at 30,000/s; the ledger's load flat | met (3) | 99.53%; 6.9 requests/s at 3,000/s and at 30,000/s | `97982db` |
| `tokens` | `pooled` with tokens: at most 1.6 floors | met (5) | 1.26 (98 µs over 77); 8,452/s a core | `a1058b2` |
| `spent-tokens` | 40 million spent tokens in 2.5 GB | met | 2,220 MB, with as many ids open | `97982db` |

1. `862ef49` gave 0.92, 1.22 and 1.26, and earlier builds up to 1.52. In a profile of an earlier front on a
   Xeon, the kernel had 40%, allocation 10%, the signature 9% and X25519 9%.
2. With the capacity given as `--rate 31000`; the host disturbed the third run. In an earlier run we stopped the search for the capacity after 260 s,
   where 70 is usual. On a busy Xeon, offered 140,000 a second, the refusals' p99 was
   [about the limit or over it](refusing-quickly.md#what-is-left). Goodput is above capacity because capacity is
   limited by the p99, which was 150 to 170 ms for those saved.
3. With eight weeks of log. The rate [falls as the log ages](measuring-the-bars.md#ledger-reads).
4. Both offer 10,000/s, a third of the capacity with 20 jobs, and must save every check-in. Both were met at `a1058b2`, with 1.14× and 0.97×.
   We have no profile, and do not know the cause. `jobs` did not miss again on another such machine. On an idle Xeon, one run of each met its bar with all saved: 1.14× and 1.01×.
   [The journal](refusing-quickly.md#refusals-below-capacity) has one guess.
5. At `0b57c9d` this benchmark stopped when the issuer told it to come back. That is mended, but the bar has not been measured since.

## What a relay and tokens cost

`97982db`, `--mode pooled --rate 8000 --seconds 6`, three runs of each in turn, in µs for each check-in. At this low rate
everything costs about twice what it does at capacity. The total includes the relay, and not the issuer.

| | Relay | Front, with the gateway | Aggregators | Total | p99, ms |
|---|---|---|---|---|---|
| Neither | | 57, 49, 45 | 48, 45, 41 | 116, 104, 94 | 42, 41, 40 |
| `--relay bare`: one key exchange | 69, 68, 59 | 15, 15, 14 | 49, 49, 44 | 142, 142, 127 | 54, 55, 51 |
| `--relay on` | 72, 61, 61 | 47, 42, 42 | 48, 43, 46 | 177, 154, 158 | 60, 54, 58 |
| `--tokens on` | | 58, 64, 54 | 78, 84, 75 | 146, 159, 138 | 51, 61, 49 |
| Both on | 69, 65, 64 | 46, 45, 44 | 76, 73, 73 | 200, 192, 189 | 89, 72, 71 |

The relay takes the phones' connections and views off the front, and the gateway then adds about 28 µs.
**The issuer spends 770 to 940 µs on each token**, which is more than all the rest. By arithmetic, that is 0.4 of a core for 40 million phones a day.

## Scale

These ran on separate virtual machines (AMD EPYC, **with** AVX-512 IFMA), so do not compare them with the figures
above. Their network is a tunnel that runs on the machines' own cores, they share hosts with other tenants, and an
fsync there takes under a millisecond. Each figure is **one run** unless it says otherwise.

| Bar | Result | Figure |
|---|---|---|
| 3 billion phones: 225,000/s `pooled`, 20 jobs, five minutes, one machine killed | met at `1b062fe`, on 36 cores | 228,000/s; 68,398,123 saved; none refused or unanswered; p99 58 ms |
| 400 million: 30,000/s `pooled`, 100 jobs, three 8-core machines; p99 under 100 ms | met at `a1058b2` | p99 75 ms; it was 32 ms at `8921402` |
| 40 million: 3,000/s `direct`, three 2-core machines, one down; p99 under 100 ms | met at `a1058b2` | p99 63 ms |
| Three sites 30 ms apart, one lost at 3,000/s; nothing lost | met at `a1058b2` | p99 162 ms; no receipts for 0.8 s |
| From 1 to 8 groups: at least 80% of linear | **missed** at `0b57c9d` | 71%, from 7 trials of each. Between 70 and 87% at `a223763`, where eight groups held 457,000/s |
| From 1 to 64 groups: a phone's bytes grow by at most 2.5 KB | met at `8921402` | 2,191 bytes, and one more round trip; weights have since added 63 |

The load came from `tally load`. The check compares every release with the sum of the records: exactly for the two jobs in twenty that have no noise,
one of which counts every upload, and within the noise for the rest. It passed in every run. Only in overload were
some check-ins left unanswered, and those may count or not. These are not whole phones: they check receipts, but take
the offer on trust. `tally fleet` has whole phones and judges every promise, and
[runs in shares too](../workloads/README.md#from-several-machines).

### The runs

Each server ran a front and an aggregator, and three of them the ledger too. The witnesses had four other machines.
There was no relay, and there were no tokens. The last three rows are at `a1058b2`.

| Run | Servers | Lasted | p50, p99, max, ms | Cores busy, of those left | fronts | aggregators | tunnel | Generators; the busiest |
|---|---|---|---|---|---|---|---|---|
| 228,000/s, `1b062fe` | 12 × 3 cores, 4 groups | 300 s | 38, 58, 3,768 | 14.2 of 33 | 4.6 | 2.5 | 2.8 | 8 × 6 cores; 49% |
| 30,000/s, 100 jobs | 3 × 8 cores | 120 s | 41, 75, 226 | 3.8 of 24 | 0.8 | 0.7 | 0.9 | 3 × 8 cores; 73%, half of it taken by its host |
| 3,000/s, one down | 3 × 2 cores | 120 s | 42, 63, 131 | 2.3 of 4 | 0.6 | 0.2 | 0.7 | 1 × 8 cores; 44% |
| 3,000/s `direct`, three sites | 3 × 2 cores | 120 s | 96, 162, 2,245 | 2.3 of 4 | 0.6 | 0.2 | 0.7 | 1 × 8 cores; 43% |

The rest of the busy time was charged to none of these processes; we take it to be the kernel's networking. The
generators had CPU to spare, and latency runs from when a check-in was due, so a late generator cannot flatter it.

- **228,000/s.** After 117 s, a machine with a front and a group's leader was cut off and lost its power, for good. That
  second saved 203,977. The p99 was over 100 ms for six seconds, since relays wait 2 s before they leave a silent front.
  Three other seconds had a p99 of 102 to 301 ms, and we do not know why. No aggregator held more than 290 MB at the end.
- **The medians are 13 to 20 ms higher than at `8921402`**, which ran on other machines. Batches now wait longer, in fronts and in rounds, to save CPU.
- **Three sites.** After 47 s, the site with both leaders and a front was cut off. Phones that had chosen that front
  waited 2 s before trying another. Before the fault, each second's p99 but the first was about 120 ms. Phones and witnesses were outside the
  three sites, with no added delay.

### From 1 to 8 groups

There were eight sets of machines. Each had three aggregators on machines of their own, its own fronts, and a generator of 8 cores.
A group of three whole cores holds [165,000/s](retired/relieving-the-leader.md#timing-them), and we could not offer eight times that. So **each aggregator was held
to part of a core**. The rules were written down before the trials:

- A rate **holds** if a trial of 15 s has a p99 of at most 100 ms and the right totals. A refused check-in counts as 5 s.
- The single sets alternate with the eight groups. The rate goes up after a hold and down after a miss: by 10% until it first
  turns, and then by 5%. The figure is the mean of the rates that held from that turn on.
- **Linear** is the sum of the figures of the same sets alone. A set that held nothing after its turn is given its best rate, a rule that
  we added during the first search.

| Commit; an aggregator's cores; a set's fronts | Groups | Trials | Check-ins/s | Of linear | µs each: fronts, aggregators | Busiest: front's machine, generator's thread |
|---|---|---|---|---|---|---|
| `0b57c9d`; 0.25; two of 2 cores | 1 | 7 | 31 to 51 thousand; 358,000 in all | | 14, 8.6 | 51%, 58% |
| | 8, [weighted](../docs/changing.md#weigh-the-groups) | 7 | 255,000 | **71%** | 16, 14.2 | 47%, 47% |
| `a223763`; 0.4; one of 3 cores | 1 | 12 | 52 to 84 thousand; 525,000 in all | | 12, 8.3 | 66%, 58% |
| | 1, with two fronts and two generators | 5 | 62 to 100 thousand; 649,000 in all | | 13, 8.5 | 58%, 46% |
| | 4, twice | 5 | 206,000 and 276,000 | 77% and 106% | 12, 10.0 | 62%, 58% |
| | 8 | 17 | 457,000 | 87%, or **70%** of 649,000 | 14, 10.3 | 79%, 56% |
| | 8, weighted | 7 | 476,000 | 91%, or 73% | 13, 10.5 | 69%, 55% |

The last two columns are from the trials that held, and the µs are medians. Two groups had four trials, too few to find their limit.

![The p99 and the CPU against the rate offered to each group](earlier-benchmarks/scaling.svg)

- **Do not quote the 87%.** In that search a generator was sometimes the limit, which makes linear look small. The row with two
  generators errs the other way, since it also has twice the fronts, and only half the sets ran at a time. At `0b57c9d` no check-in went
  unanswered and no generator's thread was over 59% busy.
- **The number of batches seems to be what stops it.** Each front sends each group 50 a second, so with sixteen fronts a group takes 800 and not 100.
  At 46,000/s a group, that raised its CPU from about 0.41 cores to 0.55, or 0.2 ms for each further batch. That is a fifth of these tiny
  groups. By arithmetic it would be 3% of three 2-core machines; that has not been measured.
- With a front beside each aggregator on machines of one core, at `4ec6e89`, single sets held about 47,000/s, and eight groups missed
  at every rate down to 322,000/s, where we stopped.

[scaling.csv](earlier-benchmarks/scaling.csv) has every trial, and `earlier-benchmarks/plot-scaling` draws it with matplotlib. [The journal](scaling.md) has what we
tried. These earlier figures are from other machines, and the last two take each row's best trial:

| Commit | Fronts | Of linear |
|---|---|---|
| [`a1058b2`](earlier-benchmarks/scaling-a1058b2.csv) | beside the aggregators, on one core of three | 63%: 214,000/s of 337,000 |
| [`1b062fe`](earlier-benchmarks/scaling-1b062fe.csv) | likewise | 75%: 272,000/s of 362,000 |
| [`8921402`](earlier-benchmarks/scaling-before-rounds.csv) | on their own machines | about 78%, in coarse steps and against one set |

### From 1 to 64 groups

`tally bench --mode pooled --rate 3000 --seconds 30 --server-cores 7 --groups N` at `8921402`, all on one 8-core machine:

| Groups | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|
| A returning phone's bytes | 2,567 | 3,284 | 2,837 | 2,965 | 3,221 | 3,733 | 4,758 |
| Its round trips | 2 | 2 | 3 | 3 | 3 | 3 | 3 |
| Ledger entries in 12 simulated hours | 66 | 77 | 99 | 143 | 231 | 407 | 759 |
| The ledger's CPU, % of a core | 4.5 | 3.8 | 5.6 | 5.2 | 4.9 | 6.1 | 7.3 |
| From the last close to the last release, ms | 169 | 147 | 193 | 283 | 288 | 519 | 1,180 |

A view carries up to two keys; beyond that the phone fetches the one that it chose. Each further group costs a phone
32 bytes. The last column had 192 aggregators on seven cores, which lengthens its delay.

### Cost, extrapolated

**This is extrapolated, not measured.** It assumes $0.04 for a core-hour and $0.05 for a gigabyte either way, machines
sized for the peak and kept all day, and eight cores for the witnesses. It leaves out disks, real enclaves' overhead,
people, and the relay that `pooled` needs, which pays for the phones' handshakes.

| For a million phones a day | Cores | Machines | Network |
|---|---|---|---|
| 40 million phones, `direct`, 7.6 KB each | 6 + 8 | $0.34 | $0.38 |
| 3 billion phones, `pooled`, 2.9 KB each | 36 + 8 | $0.01 | $0.15 |

The clock ran 144 times too fast in the largest run, so a slot held 5.7 million ids. A real hour at 225,000/s holds
810 million, and two are open at once. **No cluster was run at that size.** One replica's set of ids, alone in a process on a
busy Xeon at `d151941`, took 250 million in 6.2 GB and 0.4 µs each; its slowest thousand took 95 ms, and building its
index again took 82 s, without reading or hashing anything. So with four groups a replica needs about 10 GB, and over two minutes to return. Returning within
a minute calls for about twelve groups: more than CPU does.
