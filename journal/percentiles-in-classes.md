# Percentiles in classes

## The problem
A job has 16 counters, so a percentile had 16 equal buckets. For a latency of 0 to 5,000 ms the median read 225 (0 to 311) when it was 51. To be within 10% there takes 88 buckets.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Sixteen logarithmic buckets | Each is 70% wide, and values that crowd near the top fare worse than before |
| A cohort for each bucket | Each needs about 420 phones to be released, so a tail of 2,000 phones shows nothing (reckoned) |
| A row's weight in each counter, so that percentiles are by rows | About four times the noise, and a cap that nothing measures (reckoned) |
| **A cohort for each run of 16 buckets, with cumulative mean counters** | Chosen. The phones below an edge are the lower classes' `uploads` and one counter, so the noise hardly grows with the buckets |

A bucket is an eleventh of its distance from the least value, and at most a sixteenth of the range, so none is wider than before. The edges are integers in the job's notes.

## Results
The worst error of p50, p95 and p99 in 2,000 releases at epsilon 1, from `sums::tests::forms`. The intervals held in at least 1,984 of each 2,000.

| Phones | Log-normal | Two peaks, beyond the range | Heavy tail | Even |
|---|---|---|---|---|
| 3,400,000 | 0.9% | 3.0% | 0.6% | 0.1% |
| 200,000 | 7.4% | 10.9% | 2.6% | 0.7% |
| 20,000 | 82% | 98% | 19% | 5.1% |
| 4,000 | 63% | 99% | 232% | 38% |

In a small cohort the classes of the tail are withheld. The estimate takes them to be empty, and the interval allows for anything up to the threshold.

## Decisions on the way
- **Other numbers can stand beside them.** The first design allowed only percentiles. But `COUNT(*)` beside them is the usual query, so a class gives up two buckets to it. Rows with no value have a class of their own, or the count would lack them.
- **A quotient or an average beside them keeps the job by rows,** unless it says `per = 'phone'`, since its meaning would change unasked. The plan says when the buckets are coarse.
- **Equal buckets stay where they are within 10% anyway,** as for a score of 50 to 99. Phones in the field answer those.
- **The last bucket of a class has no counter,** since `uploads` is its total. The count of all rows takes that place, as a phone names no cohort to which it adds nothing.
- **A class is tested with `between`s,** which take 4 KB for this column. A new kind of expression would be shorter, and one more for each phone and judge to learn.

## What the interval is made of

- A percentile's interval is made of whole buckets. Each is at most 9% of its distance from the column's least value.
- Each run of up to 16 buckets is withheld like a cohort. Intervals allow for that.
