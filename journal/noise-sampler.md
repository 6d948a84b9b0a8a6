# The noise sampler, and how we know that it works

Noise drawn with floats leaks through its rounding, so we want the exact discrete Gaussian. It runs in the measured
binary, where an auditor must read every dependency, and a release draws for every column of every declared cohort.

## A library, or our own
Release builds on one core of a shared Xeon (load average about 2, so take them as rough); median of five runs.

| µs per draw | σ = 1 | σ = 26 | σ = 2^20 |
|---|---|---|---|
| `prio` 0.18.1, in big rationals | 9.6 | 10.1 | 20.4 |
| ours, in `u128` | 0.23 | 0.18 | 0.30 |

A whole five-column cohort takes 1.1 µs, so a million cohorts take about a second; `prio`'s draws alone would take 50.
An empty program that depends on `prio` also locks 51 crates and takes 52 CPU-seconds to build. We wrote our own, under
100 lines, and pay for fixed-width integers with a limit: variances up to 2^40. `prio` stays as a reference for tests.
We did not time OpenDP's sampler. The stream is the `chacha20` crate's, which can wipe its key on drop.

It is not constant-time. At σ = 26, draws within σ took 194 ns on average, and those beyond 2.5σ took 332 ns (both with
the clock's own cost). Drawing for withheld cohorts too blurs this but does not remove it.

## Constant time
That sampler was replaced for [P8](../docs/oblivious.md). The figures in the rest of this page are still those of the old one; the same tests
pass with the new. It draws uniformly within 13σ and keeps a value with a probability that it computes in 128-bit fixed point, with one
multiplication for each bit of z². Nine trials in ten are rejected, and a rejected trial may show anything, so it stops at the first product that
falls below its coin. A draw takes 0.46 µs at σ = 1, 0.54 µs at σ = 26 and 0.60 µs at σ = 2^20, on one core of a busy EPYC.

It is no longer exact, but within 2^-112 in total variation. A test checks the bound's three ingredients against unbounded integers, at 122 variances.
Only the draws for cohorts that a phone names can tell its presence, so only those are charged to δ. We first refused any job for which that charge,
which grows as e^ε, used up its δ. Test deployments use an ε of 900 to get little noise, so an ε above 32 is now charged as 32, and `privacy.md`
makes no claim for it.

## Is it the right distribution?
| χ² (degrees of freedom) | σ² = 1 | 2 | 34 | 676 | 702 | 87,454 | 2^40 |
|---|---|---|---|---|---|---|---|
| against the mass function, 1M draws | 4.9 (6) | 1.9 (6) | 28.2 (30) | | 182.6 (156) | 229.4 (197) | 196.2 (192) |
| against `prio`, 50,000 draws each | 8.3 (6) | | | 168.5 (156) | | | |

Draws at 688 passed off as 702, 2% short, score 341.2 (156) and fail. The known answers came from a throwaway Python
version with its own ChaCha20 and unbounded integers. It had the same author, so it vouches for the arithmetic and the
stream, not for our reading of the paper.

## The audit
A target phone sends every cap on both days of a job with ε = 4 and ρ = 0.296; 100,000 runs with it, 100,000 without.
The last column is how often a cohort appears that one phone lifted over the gate, with δ raised so that 1% is allowed.

| planted bug | measured ρ | ε is at least | lifted cohort |
|---|---|---|---|
| none | 0.300 | 1.89 | 0.1% |
| days touched ignored | **0.446** | 2.32 | **56%** |
| no margin on the threshold | 0.300 | 1.89 | **56%** |
| half the variance | **0.594** | 2.70 | 0% |
| two cohorts share noise | 0.300 | **9.58** | 0.1% |

No one column catches everything. The usual audit, a lower bound on ε, lets three of the four bugs through. Estimating ρ
(standard error about 1.2%) misses shared noise, because each cohort alone still looks perfect: it takes an attacker who
subtracts a cohort of his own fakes. So the tests run all three, in 9 CPU-seconds.

## Checking a calibration on a phone
Converting ε to ρ means finding the best Rényi order. At the best order ρ has a closed form that falls as the order
grows, so 28 steps of bisection find it, and a whole `Terms::check` takes 1.4 µs.

"At least the required integers" would be the wrong check. More noise on the upload count carries a small cohort
further, and a higher gate eats the margin below the threshold; either raises δ while looking cautious. So the gate must
be exact, and the margin is computed from the claimed variance.
