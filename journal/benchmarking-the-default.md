# Benchmarking the default deployment

## The problem
The README said 15,000 check-ins a second for each core. That figure had no relay, no tokens, and connections that phones shared, which
phones cannot do. The issuer was timed apart and left out of every total, and the view that a phone read before each fetch of a token was
counted nowhere. The load also never sent an upload twice, so the benchmark passed with deduplication removed.

## What changed
`tally bench` now runs what `tally init` deploys, and offers every request that a phone makes in a day. With the servers unchanged, it found
363, 353 and 346 check-ins a second for each core (`e72b7f2`, `--tls light`, two cores of an EPYC without AVX-512 IFMA). That is a fortieth of the old headline.

| CPU for each check-in, µs | Issuer | Relay | Aggregators | Front | Ledger and witnesses | All |
|---|---|---|---|---|---|---|
| Run 1 | 1,171 | 478 | 242 | 115 | 82 | 2,088 |
| Run 2 | 1,308 | 584 | 275 | 132 | 102 | 2,402 |
| Run 3 | 1,094 | 409 | 214 | 97 | 81 | 1,895 |

At 700 a second the aggregators' and the ledger's shares are mostly fixed costs, which more cores would spread thinner.

## Counting the issuer
The load generator signs its own tokens under a weak key, since blinding a real one takes it longer than everything else. So the real issuer has
no part in the uploads, and its cost must enter some other way. Only the last of these was built anew.

| Option | Verdict |
|---|---|
| Time the issuer apart and add its CPU, as before | A sum gives a cost, and no capacity: nothing shows what the issuer does to the others' latency when they share cores |
| Let the cluster's own issuer sign for later days | It would find keys on its ledger that are not its own, and rightly report itself broken |
| **A second deployment's issuer, on the same cores** | It has a real key, register and disk, and takes its share of the arrivals during the trial. Its fetches must hold the same p99 |

## Duplicates
One upload in 200 is sent twice at the same moment, and one in 200 again after its receipt. With deduplication removed, a run of 2,000 check-ins
now ends with "a release is wrong: … says 167, not 164". The copies' cost is charged to the check-ins, so it counts against us by about 1%.

## The floor
The old floor was a bare hyper server that did its X25519 one at a time. Our servers do eight at once, so they could beat it, and a ratio near 1
flattered them. The floor is now a sum of parts that no design avoids, each timed alone with the fastest code that we have. It has no HTTP in it.

## The bars on a quiet machine
`tools/bars` ran once on `0e669de`, on 32 idle cores of an EPYC without AVX-512 IFMA. [The manual](../docs/benchmarks.md#the-bars) has the verdicts.

- **Fronts.** The aggregators spent 127.0, 124.6 and 125.5 µs on a check-in behind twelve fronts, and 121.9, 119.3 and 113.3 behind one, in turn. All servers together spent 279 to 283, and 240 to 258.
- **8,000 a second.** The simulator took 1,221 µs for each check-in and the servers 385. It began check-ins 6 ms late at the p99.
- **Slow disks.** The longest gaps were 180, 2,341 and 2,089 ms, and the p99s 438, 12,026 and 15,385. So [what held at 900 a second](retired/slow-disks.md) does not hold at 3,000.
  253,732 attempts failed as unreachable. We suspect the relay's refusal of views while many uploads wait, and have not traced it.
- **The retry storm.** 601,575 attempts failed as unreachable and 65,236 as unanswered. The simulator held retries back by 5,149 ms at the p99, so the storm was smaller than the bar asks for.
- **100 jobs.** The five pairs cost 171 and 188, 193 and 194, 192 and 194, 170 and 191, and 169 and 181 µs. The bar's rate of 10,000 a second was a third of the capacity when it
  was chosen. With the relay and tokens it takes nine tenths of the two cores, and 1,797 check-ins were not saved. We did not lower the rate and try again.
- **The stall.** Its search found a capacity of 3,363 a second on two cores, `direct`, at 486 µs each.

## The headline
`tally bench --json --mode direct --seconds 8` ran on `e72b7f2` and `b857bea` in turn, on two cores of the same kind of machine. These are all the runs that we made, in order. None refused a
check-in or left one unanswered, each checked 41 to 46 exact numbers, and no thread of phones was over 20% busy. The columns from CPU to the floor are µs for each check-in.

| TLS | Commit | A second, for each core | CPU | Operator | Relay | Issuer | Aggregators | Front | Ledger, witnesses | Floor | p99, ms | Saved |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Light | `e72b7f2` | 451 | 1,782 | 1,371 | 412 | 1,053 | 174 | 84 | 60 | 823 | 56 | 7,238 |
| | `b857bea` | 2,114 | 404 | 198 | 206 | 78 | 90 | 9 | 20 | 145 | 99.8 | 33,957 |
| | `e72b7f2` | 488 | 1,739 | 1,333 | 406 | 1,037 | 162 | 78 | 56 | 834 | 59 | 7,830 |
| | `b857bea` | 1,895 | 368 | 187 | 180 | 73 | 86 | 9 | 19 | 145 | 57 | 30,422 |
| | `e72b7f2` | 396 | 2,156 | 1,657 | 499 | 1,233 | 236 | 109 | 79 | 819 | 59 | 6,350 |
| | `b857bea` | 2,012 | 415 | 208 | 207 | 83 | 95 | 10 | 21 | 157 | 84 | 32,301 |
| Phone | `e72b7f2` | 358 | 2,254 | 1,593 | 661 | 1,194 | 219 | 97 | 82 | 876 | 56 | 5,745 |
| | `b857bea` | 1,719 | 493 | 231 | 262 | 90 | 106 | 11 | 24 | 169 | 90 | 27,581 |
| | `e72b7f2` | 346 | 2,469 | 1,753 | 717 | 1,329 | 234 | 103 | 87 | 872 | 61 | 5,552 |
| | `b857bea` | 2,012 | 420 | 193 | 227 | 79 | 86 | 9 | 19 | 168 | 78 | 32,325 |
| | `e72b7f2` | 367 | 2,282 | 1,608 | 673 | 1,245 | 197 | 90 | 76 | 968 | 62 | 5,895 |
| | `b857bea` | 1,695 | 489 | 230 | 259 | 91 | 103 | 11 | 25 | 170 | 76 | 27,226 |

During the second turn of `b857bea` the machine's cores waited 60 s in all for the host's, and in no other turn over 11 s.

The operator's sixth has little margin. Each commit ran at its own capacity, so the old one spread its fixed costs over a fifth as many check-ins. Had all its roles but the issuer
cost what the new ones do, the first pair's ratio would be 5.9 and not 6.9. Most of the gain is the issuer's, and the relay is now half of all the CPU.
