# The bars, as last measured

These runs are all from before [the relay's first thread was relieved](what-made-the-p99.md), and many are of much older commits.
[The manual](../docs/benchmarks.md) has the method, and today's figures.

## Short trials on nodes

Each row is three runs of `tally bench --mode direct --core segments --seconds 10 --hour-s 10`, with no ids loaded, on an EPYC virtual machine **without AVX-512**. Its host was busy during the first two.

| Options | For each core | p99, ms | Not saved | CPU for each, µs |
|---|---|---|---|---|
| `--rate 8000` | 2,000 | 268, 233, 140 | 0, 0, 0 | 512, 514, 451 |
| `--rate 10000` | 2,500 | 4,456, 4,620, 426 | 418, 616, 0 | 496, 505, 427 |
| `--rate 4000 --server-cores 2` | 2,000 | 1,122, 1,090, 148 | 0, 0, 0 | 508, 504, 457 |
| `--rate 24000 --server-cores 12` | 2,000 | 350, 381, 214 | 0, 0, 0 | 484, 485, 483 |
| The [baseline](an-honest-benchmark.md) on Raft, run in turn, with `--rate 5000` | 1,250 | 158, 135, 93 | 45, 4, 0 | 731, 733, 658 |

In the first row the relay takes about 276 µs, the aggregators 116, the issuer 77, the witnesses 16, the ledger 14 and the front 11.
With AVX-512, [the edge alone](a-lean-edge.md) takes a third of nginx's CPU, and 6.3 KB for each connection.

## Overload

These have the same command and machine. Their phones retry within 0.2 to 4 s, where the SDK waits for 30 s or more. The journal has [the causes](overload-that-ends.md).

| Bar | Options | Three runs |
|---|---|---|
| A freeze of a second refuses nobody | `--rate 5000 --fault stall-relays --stall-ms 1000` | Met, for a frozen relay |
| A retry storm clears on two cores | `--server-cores 2 --rate 3000 --seconds 60 --hour-s 60 --fault outage` | **Not shown.** All were saved 40, 33 and 31 s after an outage of 15 s, but the load ends after 30 |
| At ten times the capacity, goodput stays above 70% | `--server-cores 1 --rate 2000 --seconds 5 --hour-s 60 --overload --retrying --surge 10` | **69%**, 71% and 82% of 2,000. A relay held at most 38 MB |
| That surge is worked off within 30 s | The same | **Missed**: not within 45 s, though receipts come at about 2,400 a second |

## The bars

Each figure is from one run on an idle EPYC virtual machine of 32 cores, unless it says otherwise. The names are those of `tools/bars`.

| Bar | Result | Commit |
|---|---|---|
| `fronts`: twelve fronts cost four groups at most 1.15 times what one does | Met: 1.05, from three pairs | `0e669de` |
| `eight-thousand`: [whole phones](../workloads/README.md) at 8,000/s | Met: all 480,207 saved; p99 81 ms | `0e669de` |
| `phone`: a returning phone takes at most 7 KB, 3 round trips and 3 ms of CPU | Met: 6,380 bytes, 2 round trips and 0.8 to 1.0 ms, in three runs on a busy machine. **Missed** on the day that it [first meets a chip](sev-snp-evidence.md#a-phones-bytes) | `a48f560` |
| Post-quantum uploads add at most 25 µs | **Not shown.** The medians of four pairs gave 43 µs `direct` and 14 `pooled`, or 8 and 20 [after allowing for the machine's drift](post-quantum-uploads.md#what-it-costs) | `434fa7a` |
| Splitting the enclave from its host adds at most 5% to a check-in | Met: [about 2%](an-enclave-without-io.md#what-it-costs), from seven pairs at 2,500/s, after allowing for the machine's drift. As measured, the pairs ran from 0.93 to 1.06, with a median of 1.00 | `43ba754` |
| `stall`: 200 ms at half the capacity refuses nobody | Met, whether the relay, the front or the group stalls | `0e669de` |
| `leader-kills`: receipts again within 200 ms | Met: under 100 ms in all 30 kills of three runs, as at `998b8ca`, and all were saved. An earlier run, on a machine that was overloaded by other work, **missed** it: 7.5 s at worst, and 39% were not saved | `f74db165` |
| `one-at-a-time`, `three-sites` | [The first is met, and the second missed](../docs/benchmarks.md#what-a-fault-costs) | `4593e2b6` |
| `slow-disks`: receipts slow down in proportion, at 3,000/s | Met. With syncs of 150, 450 and 1,000 ms, the p99 was 0.47, 1.3 and 2.7 s, and the longest gaps 0.19, 1.0 and 1.2 s. All were saved | `3ef7019` |
| `retry-storm`: 30 s of outage is worked off in 60 s, with no retry held back | On six cores all were saved 10.9 and 11.8 s after it ended, from over 50,000 attempts a second. But attempts began **215 and 201 ms late** at the p99, where the script allows 100, so it reports a miss. **Missed on two cores**, which do not clear it | `3ef7019`, `54abd62` |
| The issuer signs 500 a second on a disk of 100 operations a second | Met: all of 1,000 a second, at a p99 of 245 to 452 ms; three runs on eight cores with a capped disk | `3ef7019` |
| `day`: 40 million check-ins in 30 minutes and 1,000 MB | Met: 40,034,726 saved in 19.5 minutes and 957 MB, with a leader killed; 24,064 exact numbers; p99 90 ms. The machine was busy | `e7fc868` |
| A wiped replica of 375 million ids rejoins in two minutes | Met: [70 s](one-table-of-ids.md#375-million-ids) under 3,000/s, with a p99 of 57 ms. Real servers on one machine of eight cores, with tokens off | `3f21502` |
| A million a second for a minute, with a machine lost and exact totals | **Missed**: 99.86% saved, at a p99 of 215 ms. See below | `9e18580` |
| Oblivious counting costs aggregators at most 1.25 times | Met by the medians, 1.16. The three pairs gave 1.05, 1.14 and **1.31** | `d2678ac` |
| `jobs`: 100 jobs cost at most 1.5 times what 20 do | Met for the default check-in: 1.06, 1.02 and 1.07, in three runs of five pairs at 6,000/s. Every check-in was saved | `5ddac8b` |
| `pause`: applying uploads never pauses for 10 ms | Met: the longest step took 5.5, 5.7 and 5.7 ms of its thread's time, in three runs on a busy machine. That [includes](bounding-the-pause.md) the growth of the table of ids, snapshots and closes | `130f5a5` |
| `release`: 40 million 32-byte keys in 5 minutes and 256 MB, with a p99 under 100 ms | Met: 55 s, 109 MB, 53 ms | `d2678ac` |
| `small-releases`: under 5 s, even beside that one | Met: 0.2 s | `d2678ac` |
| `answers-*`: the example jobs, over eight simulated weeks | **Three are missed**: the events released, the median error, and the trial's interval. See [Accuracy](../docs/benchmarks.md#accuracy). Only `answers-uneven` has been run with today's defaults | `eac9841b` |

The other bars of `tools/bars` were [last measured](earlier-benchmarks.md#the-bars) with no relay, before most of the present design.
`overload` now runs within a relay's first minute, in which it [refuses no views](bug-u4b-shedding-thinned-an-offers-crowd.md). Expect it to be missed.

**[The million](a-million-a-second.md)** ran `pooled` on separate EPYC machines, through relays, with tokens checked but none fetched. Sixteen groups, eight fronts and 31 relays had 326 cores,
of which 133 were busy. A leader lost its power halfway. Of the check-ins, 59,908,638 were saved, 35,004 refused and 47,723 unanswered. Totals were exact before the cut, and
after it within the bounds that the unanswered leave. Two earlier tries saved 45.2 and 59.8 million. A later one, of `3ef7019`, could not be checked, because four of its generators fell behind. One group alone, on twelve cores, saved all of 110,000 a second at a p99 of 173 ms.

## Age

`tools/age/run FOLDER` gives a deployment on nodes ten made-up years of 21 jobs: 1.33 million entries, and 271,000 releases. `--days 30` gives the first month.
Each figure is from one run of a debug build, with no uploads, its files in memory, and all 13 servers on two cores of a machine whose load was 70 to 130. The bars are 5 s, twice the memory, and 1 s.

| Role | Restart, s | MB after a month | MB after ten years |
|---|---|---|---|
| Node, and its enclave | 3.0 | 41, and 8 | 62, and **25** |
| Ledger | 1.3 | 35 | **80** |
| Witness with its keeper | 2.5 | 27 | 24 |
| Front | 0.6 | 32 | 54 |
| Relay | 0.4 | 28 | 45 |
| Issuer | 0.3 | 26 | 26 |

| After ten years | Seconds |
|---|---|
| `tally release get`: the newest; one of the first month; with no `log-cache/` | 0.66; **1.03**; **18** |
| `tally release list --last 50`; `tally job list`; a page from the API | 0.64; 0.16; 0.04 |
| `tally audit`: the first; the second; `--from-start` | 62; 0.95; 55 |
| The console's first chart in Chromium, timed apart: from a front; through `tally console` | **2.0**; **3.6** |
| A restart of all 13 servers at once | 14 |

A first start on an empty disk took a node about 17 s of CPU and 0.6 GB, and a front 1.1 GB.
