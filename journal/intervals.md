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

## With meters

The figures above have no meter. The simulated fleet of `crates/query/examples/month` now releases the example jobs' rates and percentiles too, and compares each day's
interval with the value of the other 27 days, with no meter and no noise.

The first run showed a coverage of 0%, which was our mistake: its truth divided a count of each phone's first three rows by a count of all of them.

The next showed a real fault. In the skewed fleet, `missed` was covered 92.2% of the time and `overruled` 93.4%, and in the largest cohort 85% and 90%. Yet every phone there behaves
alike. The cause is the meter itself: an answer that adds to a numerator has a higher price, so it is held back sooner, and the rate reads low. We could have had the phone decide
by the price at the numerator's bound, but that changes the protocol and wastes budget. Instead the plan gives a job with a rate enough noise to hold back 0.05% of answers, where other
jobs hold back 0.5%. The two rates are now covered 96.9% and 99.9% of the time, and the largest model's interval is no wider.

One measure still reads under 94% by itself: the share of phones warned, at 92.8% in the even and the skewed fleets, and 94.5% in the uneven one. No meter touches that job. Its
interval has no slack, and a month gives only 112 draws of chance, which is too few to tell 93% from 95%. `measures.rs` gives the same job 20,000 draws, and finds 95.1% to 95.3%.
After seeing that, we made the simulation judge all rates together. It still prints each.

A review found that too weak: most rates are covered 97% of the time or more, so the pool could hide one that was really short. Every other measure is again
held to 94% by itself, and `measures.rs` holds this one to it.

**Domains.** With six-hourly releases, a domain that 900 phones would name was found 97% of the time in the skewed fleet, and only 71% on its worst day, when 14% of answers were held back. A
quarter of 900 is too close to the threshold of 206. The example now releases every eight hours, and found it every time.
