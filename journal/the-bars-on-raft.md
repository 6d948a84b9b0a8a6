# The bars, as they stood when Raft was deleted

[The manual](../docs/benchmarks.md) has today's figures.

Most of these were measured on Raft groups, and have not been repeated on nodes. Each figure is from one run on an idle EPYC virtual machine of 32 cores, unless it says otherwise. The names are those of `tools/bars`.

| Bar | Result | Commit |
|---|---|---|
| `fronts`: twelve fronts cost four groups at most 1.15 times what one does | Met: 1.05, from three pairs | `0e669de` |
| `eight-thousand`: [whole phones](../workloads/README.md) at 8,000/s | Met: all 480,207 saved; p99 81 ms | `0e669de` |
| `phone`: a returning phone takes at most 7 KB, 3 round trips and 3 ms of CPU | Met: 6,380 bytes, 2 round trips and 0.8 to 1.0 ms, in three runs on a busy machine. **Missed** on the day that it [first meets a chip](sev-snp-evidence.md#a-phones-bytes) | `a48f560` |
| Post-quantum uploads add at most 25 µs | **Not shown.** The medians of four pairs gave 43 µs `direct` and 14 `pooled`, or 8 and 20 [after allowing for the machine's drift](post-quantum-uploads.md#what-it-costs) | `434fa7a` |
| Splitting the enclave from its host adds at most 5% to a check-in | Met: [about 2%](an-enclave-without-io.md#what-it-costs), from seven pairs at 2,500/s, after allowing for the machine's drift. As measured, the pairs ran from 0.93 to 1.06, with a median of 1.00 | `43ba754` |
| `stall`: 200 ms at half the capacity refuses nobody | Met, whether the relay, the front or the group stalls | `0e669de` |
| `leader-kills`: receipts again within 200 ms | Met: under 100 ms in all 30 kills of three runs, as at `998b8ca`, and all were saved. An earlier run, on a machine that was overloaded by other work, **missed** it: 7.5 s at worst, and 39% were not saved | `f74db165` |
| `three-sites`: no needless election | Met. But there a kill **stops receipts for 0.7 s** | `54abd62` |
| `slow-disks`: receipts slow down in proportion, at 3,000/s | Met. With syncs of 150, 450 and 1,000 ms, the p99 was 0.47, 1.3 and 2.7 s, and the longest gaps 0.19, 1.0 and 1.2 s. All were saved | `3ef7019` |
| `retry-storm`: 30 s of outage is worked off in 60 s, with no retry held back | On six cores all were saved 10.9 and 11.8 s after it ended, from over 50,000 attempts a second. But attempts began **215 and 201 ms late** at the p99, where the script allows 100, so it reports a miss. **Missed on two cores**, which do not clear it | `3ef7019`, `54abd62` |
| The issuer signs 500 a second on a disk of 100 operations a second | Met: all of 1,000 a second, at a p99 of 245 to 452 ms; three runs on eight cores with a capped disk | `3ef7019` |
| `day`: 40 million check-ins in 30 minutes and 1,000 MB | Met: 40,034,726 saved in 19.5 minutes and 957 MB, with a leader killed; 24,064 exact numbers; p99 90 ms. The machine was busy | `e7fc868` |
| A wiped replica of 375 million ids rejoins in two minutes | Met: [70 s](one-table-of-ids.md#375-million-ids) under 3,000/s, with a p99 of 57 ms. Real servers on one machine of eight cores, with tokens off | `3f21502` |
| A million a second for a minute, with a machine lost and exact totals | **Missed**: 99.86% saved, at a p99 of 215 ms. See below | `9e18580` |
| Oblivious counting costs aggregators at most 1.25 times | Met by the medians, 1.16. The three pairs gave 1.05, 1.14 and **1.31** | `d2678ac` |
| `jobs`: 100 jobs cost at most 1.5 times what 20 do | Met for the default check-in: 1.06, 1.02 and 1.07, in three runs of five pairs at 6,000/s. Every check-in was saved | `5ddac8b` |
| `release`: 40 million 32-byte keys in 5 minutes and 256 MB, with a p99 under 100 ms | Met: 55 s, 109 MB, 53 ms | `d2678ac` |
| `small-releases`: under 5 s, even beside that one | Met: 0.2 s | `d2678ac` |
| `answers-*`: the example jobs, over eight simulated weeks | **Three are missed**: the events released, the median error, and the trial's interval. See [Accuracy](../docs/benchmarks.md#accuracy). Only `answers-uneven` has been run with today's defaults | `eac9841b` |

The other bars of `tools/bars` were [last measured](earlier-benchmarks.md#the-bars) with no relay, before most of the present design.
`overload` now runs within a relay's first minute, in which it [refuses no views](bugs/u4b-shedding-thinned-an-offers-crowd.md). Expect it to be missed.

**[The million](a-million-a-second.md)** ran `pooled` on separate EPYC machines, through relays, with tokens checked but none fetched. Sixteen groups, eight fronts and 31 relays had 326 cores,
of which 133 were busy. A leader lost its power halfway. Of the check-ins, 59,908,638 were saved, 35,004 refused and 47,723 unanswered. Totals were exact before the cut, and
after it within the bounds that the unanswered leave. Two earlier tries saved 45.2 and 59.8 million. A later one, of `3ef7019`, could not be checked, because four of its generators fell behind. One group alone, on twelve cores, saved all of 110,000 a second at a p99 of 173 ms.
