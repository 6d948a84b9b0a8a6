# Intervals for rates and percentiles

**The problem.** The console compared two models by counts, and so ranked them by how many phones ran them. Dividing two noisy counts is
easy. The hard part is an honest interval, since the usual one for a proportion ignores the noise, and treats one person's warnings as
independent.

**Rates and averages** use Fieller's interval, with a term for chance that assumes the worst: that a phone does the same about all of its
rows. The released totals cannot show how alike a phone's rows really are; measuring that would take a further counter, and its share
of the budget. The price is an interval that is wider than it need be in large cohorts, where it covers 99 times in 100.

Noise can put the whole of Fieller's interval below zero, where cutting it to the possible range would leave the single point 0. So an
interval is never narrower than the noise of its numerator alone.

**Percentiles** test each bucket's edge, so their interval is whole buckets and assumes nothing about the spread inside one.
**Differences** combine the two intervals end by end (the MOVER method), because near 0 or 1 they are lopsided.

**Measured** by `crates/query/tests/measures.rs`, which uses the phones' counting and the aggregators' noise, but no meter. Each row is
3,000 trials. The trial and the percentiles are the example jobs, and the rest have noise for the worst case at ε = 3. In all but
the third row, a phone's warnings are all alike.

| What | Warned phones | Covered | Half-width |
|---|---|---|---|
| A rate of 15% | 600 | 95.1% | 13.9 points |
| A rate of 0.2% | 3,000 | 97.4% | 1.8 points |
| A rate of 99% | 3,000 | 97.8% | 2.6 points |
| A rate of 50% | 40,000 | 98.8% | 0.75 points |
| `new-model-trial`, the largest model | 480,000 | 99.1% | 0.148 points |
| The same, less the next model | 200,000 | 98.8% | 0.281 points |
| A median, of values from 500 to 999 | 5,000; 480,000 | 97.4%; 100% | 45; 28 |
| A tenth percentile | the same | 97.7%; 100% | 36; 24 |
| A mean | the same | 98.7%; 99.9% | 10.9; 0.9 |

The first version took every bucket to have the same noise. That stopped being true when the plan began to choose each counter's.

The percentiles were placed just inside a bucket, with a gap beside them, to make them hard. An interval says nothing of rows that the
bounds cut off: it is for the first three rows of each phone. Nor does it cover what meters hold back.
