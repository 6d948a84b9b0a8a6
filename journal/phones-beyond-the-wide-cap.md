# Phones beyond the wide cap

## The problem

[The default options](right-answers-by-default.md) count the uploads that were over even the wide cap, in `cut`, and marked a row whose own `cut` was above 4σ, or about 520 uploads at epsilon 1.
A check against exact counts, on fleets that the estimate had not seen, found two gaps.

- **Many rows, each with too few.** In 40 regions of 15,000 phones, 1% of the phones had 80 warnings. Each region had 150 such phones, so none was marked. One read 25,019 (21,154 to 29,133) for a true 37,590, and 30 of the 40 intervals missed.
  The release as a whole showed those 6,000 phones at 7σ.
- **Rates in a marked row.** Only counts were widened. A model read 29.6% (28.8% to 30.3%) overruled, for a true 53.6%. The trial's table showed no mark at all if the job selected no count, and nor did `--compare`.

## What was tried

| Step | What it gave alone |
|---|---|
| Pool `cut` over the rows that are not marked by themselves, and give each its share unless its own count rules that out | In the test's 40 regions, 3% of intervals had held. With the next step, over 93% do. A burst in one region still marks no other |
| Widen a marked rate as counts are widened, for four more caps on each such upload | **Too wide.** A light tail is sure to show in 28 days, and a rate there went to ±4.6% of itself, against a day's ±5.8% |
| For rates, take the loss from the power law that fits what lies between the two caps, and at most four caps | ±2.3% there. But only 81% held in a flood, for the next two reasons |
| Let marked rows speak for the others, if those together could have as large a share | The one small model among three marked ones had had nothing to pool with |
| Let the numerator lose as many rows as the denominator | Its cap is lower, so the upper end had fallen just short. With the last step, over 93% hold |

## Results

These are from `tally job try --events`, with a count and a rate by region, model, score and language at epsilon 1, three times each. The last three fleets have 600,000 phones in 40 equal regions.

| Fleet | Counts that hold, before and after | Rates | Missed with no mark | Half-width of large counts |
|---|---|---|---|---|
| *guess*, *tail*, *wave*, *trial*, *groups* | 98% to 99%; 97% to 99% | 97% to 99%; 98% to 99% | At most 2.4% | Unchanged |
| *heavy* | 97%; 97% | 99%; 98% | 2.4%; 2.4% | 2.8%; 3.4% |
| *clumps* | 98%; 96% | 99%; 98% | 1.9%; 3.5% | 2.6%; 3.1% |
| 1% of phones have 80 warnings | 29%; 96% | 34%; 97% | 64%; 0.3% | 19%; 21% |
| 2% of one model's have 100 | 33%; 83% | 37%; 98% | 61%; 0% | 11%; 18% |
| A power law with exponent 2.3 | 65%; 97% | 74%; 98% | 26%; 0.3% | 14%; 19% |

## What is left

Between 2σ and 4σ, only counts are widened, and by little. Widening rates there would make one ordinary row in forty wider by chance. Below 2σ nothing shows.
