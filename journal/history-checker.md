# Judging a run from outside

The checks are listed in [the checker's reference](../lab/checker/README.md). This is why they are as they are. All timings are
from a shared 32-core machine with load averages of 20 to 130, so they are rough.

## Uploads that nobody can vouch for
A phone without a receipt may or may not have been counted. Holding totals between "acknowledged" and "sent" is simple,
but the range hides as many errors as there are such uploads, and there are most of them just when faults strike. One
overloaded run had 59,380 uploads, of which 49,075 were acknowledged and 51,242 counted. So a job keyed by serial number
lists what counted, and the other jobs must match that list exactly. The range survives only for when the list itself
is lost with a majority of disks.

The list comes last, so every upload's rows are kept until then, end to end in one vector. A made-up history of 5 million
uploads and 21 jobs (1.8 GB of JSON, 167 faults) took 25 s and 2.1 GB on one thread, so nothing was made parallel.

## Testing noise that a threshold has selected
A cohort near the threshold appears only if its noise is high, so the plain errors are biased, and narrower than σ.
- *Use only cohorts far above it.* This discards many: in `peak.toml`, only 659 of 1,112 noisy cohorts are 9σ above.
- *Likelihood ratios against a list of alternatives.* Exact, but each alternative needs its own table, and independence
  needs something else anyway. Not built.
- *Chosen:* map each error through its exact distribution given that it was released, spread over its integer by a dither.
  Honest scores are then standard normal, and Chernoff bounds hold at any sample size, with no appeal to large numbers.

The tests share a false-alarm rate of 5e-7, and the 9σ limits add less than 1e-7. By that arithmetic, with the 300 tests of
`peak.toml`, half the variance needs about 220 errors to be caught half the time, double about 140, and a bias of σ/2 about
170. `smoke.toml` releases about 26 noisy cohorts, so it sees only gross faults.

A wrong guess: shared noise was first tested by asking whether differences between pairs were smaller than the published
variance allows. The test with half the variance then failed as "linked: slope +0.07". The alarm was right and the reason
wrong. Differences must now also be small beside the draws themselves.

## Epsilon, backwards
Recomputing the variances by the system's formula would repeat any slip in it. The judge starts from the integers, adds
up what one phone can lose, and asks what δ that gives at the published ε. It uses neither the shares nor the even split
of δ. It does rest on the same argument as [docs/privacy.md](../docs/privacy.md), so it cannot find a flaw in that.

## Does it catch anything?
Its tests spoil a clean history in some sixty ways, and demand exactly the expected checks each time. A real aggregator
was also built with two bugs, no deduplication and a fixed noise seed, and run for 30 s at 1,500 check-ins/s. The judge
found 411 uploads counted more than once, 78 of 114 exact cohorts wrong, and linked noise in 22 of 203 tests.

## The first real runs
No run that reached the judge broke a promise. These are all of them.

| Workload | Acknowledged | Longest stall | |
|---|---|---|---|
| `smoke.toml` | 2,372 of 2,372 | 30 ms | |
| `peak.toml`, beside the next two | 49,071 of 179,838 | 1.1 s | overloaded; the simulator lagged 16 s |
| `failing-aggregators.toml`, `failing-ledger.toml` | | | both aborted: see 1 |
| `failing-aggregators.toml` | 47,957 of 89,879 | 38.6 s | see 2 |
| `failing-ledger.toml` | 89,849 of 89,879 | 1.1 s | |
| `failing-aggregators.toml`, after 2 | 89,878 of 89,879 | 3.3 s | |
| `peak.toml` | 179,838 of 179,838 | 55 ms | |
| The leader wiped while only two replicas vote | 45,099 of 45,099 | 2.2 s | |

1. Waiting phones took all 20,000 of the simulator's files, and it could not restart a node. Phones now get seven eighths.
2. The leader was wiped while only two replicas voted, which needs a cold start. The replicas then waited for each other,
   though all were up, until the moment when the phones stopped. The proxies between them ran on the phones' threads, and
   now have their own. That cause is inferred, not proven: the next run did not fall into the same state, and fronts had
   meanwhile become cheaper to call. The last row forces that state, and recovers.

A pass says nothing about service: both bad runs passed, as P5 allows. Read the acknowledged share and the stall too.
