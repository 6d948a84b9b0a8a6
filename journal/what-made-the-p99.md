# What made the p99

**Problem.** No rate reliably held a p99 of 100 ms. At 4,000 check-ins a second it was 82 to 118, though the four cores were half idle.
The slow seconds came with each hour's count, so [we blamed that](counting-beside-receipts.md).

**It was the relay's first thread.** That thread called a second only when it found 64 connections waiting, and so many gather only while it works without a break.
From about 4,000 a second it therefore never rested, and did 64 whole check-ins, or 14 ms of work, between two looks at its sockets. A phone needs four such looks.
Whatever else wanted its core, as a count does, stretched each of them. It now takes 16.

## How it was found

Timers in every hop, and a setting for each suspect, are on the branch `p99-settings`. These are release builds on an otherwise idle EPYC virtual machine without AVX-512, with
`tally bench --mode direct --seconds 18 --hour-s 4 --rate 7000`, on nodes. Each cell is the median and the p99, in ms.

| Hop | 64 at once | 16 at once |
|---|---|---|
| The handshake and the view, which reach no other server | **29, 59** | 10, 24 |
| The upload | 43, 82 | 38, 72 |
| Of that, its bundle lingers | 21, 33 | 21, 28 |
| The enclave opens it | 8, 21 | 9, 23 |
| A store syncs it | 1, 7 | 1, 9 |
| A keeper commits it | 1, 8 | 1, 9 |

## Each change alone

Each figure is one such run. The machine's speed drifted by a tenth between them.

| Change | Median | p99 | The relay's µs |
|---|---|---|---|
| None | 76, 79, 79 | 127, 165, 126 | 214, 227, 224 |
| The enclave counts at a niceness of 10 | 79 | 126 | 221 |
| The issuer signs at a niceness of 10 | 87 | 156 | 248 |
| All files are in memory | 77 | 131 | 216 |
| **A thread accepts 16 at once** | 51 | 88 | 243 |
| Threads take turns to accept, as many as keep each half busy | 53, 53 | 88, 92 | 228, 228 |
| The same, at 70% busy | 57 | 110 | 235 |

The last three do one thing. The constant was chosen, since it needs no measure of load, and sixteen still [fill the lanes](ml-kem-in-lanes.md).
Both together were no better than it alone: 92 and 98 ms against 88 and 83, at 8,000 a second.

These were each added to the turns. None moved the p99 by more than runs differ, so none was kept.

| Change | Median | p99 |
|---|---|---|
| Handshakes at a niceness of 5, and signing and counting at 10 | 56 | 100 |
| Scheduler slices of 0.3 ms for the hosts, the keepers and the front | 57 | 106 |
| No naps in the front | 54 | 103 |
| The relay's rounds take 1.5 ms, and not 3 | 49 | 97 |
| A core opens 48 uploads, and not 96 | 54 | 89 |
| Bundles linger for 12 ms, and not 20 | 48 | 87 |

## Nodes against Raft

Both had this relay, and ran in turn with `--seconds 30 --hour-s 10`.

| Rate | Nodes' p99, ms | Raft's | Nodes' µs | Raft's |
|---|---|---|---|---|
| 4,000 | 70, 68, 69 | 77, 87, 78 | 466, 440, 450 | 510, 601, 528 |
| 7,000 | 77, 74, 2,523 | 1,270, 118, 100 | 431, 414, 547 | 492, 498, 462 |
| 8,000 | 88, 83, 5,014 | Not run | 413, 396, 519 | |

The machine's host was busy during Raft's first round and the nodes' third. Its cores waited for 11 s and 120 s in all, against 0.3 s at most in the others.
In that third round 242 and 4,775 check-ins were not saved.

## Large counts

Those runs loaded no ids, so a count took at most half a second. With `--seconds 24 --hour-s 4 --ids 2000000`, counts and their releases fill 30% of the run, and they do make what is left of the tail.
An upload's p99 is then 60 ms between counts, 65 to 83 while batches are read, and 86 to 145 from the checkpoint until half a second after it.

| At 7,000 a second | Median | p99 | A count takes, s |
|---|---|---|---|
| No change | 50, 48 | 112, 83 | 1.6, 1.1 |
| The enclave counts at a niceness of 10 | 51 | 213 | 1.4 |
| A count always rests for as long as it has worked | 47 | 88 | 2.4 |
| It stores one file at a time, and rests likewise | 50 | 118 | 1.7 |
| Both kinds of rest | 50 | 113 | 2.8 |

No gain is shown, so none was kept. What holds uploads up around the checkpoint was not found. The sort of the digests, the sealing and the 20 releases all fall there.
Five more runs met a busy host, where a check-in cost 590 to 710 µs, so that four cores could barely serve the rate. Their p99s were 230 to 5,014 ms, and the control's was 2,474.
Those were the only runs with ids that had files in memory, a shorter linger or a niced issuer, so these three are still open.

[The full-length runs](../docs/benchmarks.md) agree. With ten million ids, Raft held 5,600 a second, and nodes did not hold 6,400. Their worst seconds had p99s of 1,130 and 248 ms, against Raft's 94 to 113.
A node counts the loaded uploads during the trial, thirteen for each new one, whereas Raft has counted them beforehand. The two were not run at one rate, so **with ids it is not shown that nodes lose no speed.**

## Higher rates

Since 5,600 a second had held with room to spare, we expected 6,400 to hold. It did in two runs of four, so the headline stayed where it was.
These are full-length runs with ten million ids, in turn, without AVX-512. A fifth run of the newer build was cut off by the time limit. Every release matched.

| Build | Rate | p99, ms | µs for each | Seconds that the cores waited for their host |
|---|---|---|---|---|
| `a328bc21` | 6,400 | 91, 114, 166, 93 | 466, 459, 521, 464 | 0.3, 8, 24, 0.4 |
| The baseline, `df1ea0bf` | 4,800 | 91, 5,014, 102, 85, 87 | 628, 718, 614, 594, 615 | 4, 715, 17, 5, 2 |

Each miss came with a wait of 8 s or more. The baseline's 1,000 for each core is thus not its highest either, and the fair measure of the gain is the cost: 465 µs against 615, or 1.3 times.

Runs of 15 s with no ids, three of each, show where the cores are full. The build was `2534d93f`.

| Offered | Raft saves, a second | Nodes save | The baseline saves |
|---|---|---|---|
| 8,000 | | | 7,725, 7,272, 6,327 |
| 9,000 | 8,968, 8,473, 8,401 | | |
| 12,000 | 9,463, 8,237, 9,348 | | |
| 15,000 | 9,451, 7,887, 9,018 | 10,053, 9,800, 9,080 | |
| 18,000 | 8,081, 7,472, 6,766 | 8,256, 8,049, 8,459 | |

None of these held the p99. Beyond the capacity, the issuer's share of each saved check-in grows from 64 µs to 99 and more.

## The distance to the limit

The p99 holds while the cores are at most 70% to 80% busy, so 4,500 a second for each core needs about 170 µs. Without AVX-512 that is below the floor of 180, which is only the kernel and today's libraries.
A check-in takes 2.7 times that floor. Half of it is the relay, whose [profile is flat](a-lean-edge.md#the-distance-to-the-limit). No change here made a check-in cheaper.
