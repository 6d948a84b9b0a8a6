# Intervals that hold for each cohort

## The problem
A small cohort's estimate is its narrow total, times a ratio that it borrows from the others. Its interval borrowed too, so it held 95% of the time over all cohorts, and nearly never in the one that was
unlike them: [AN5](bugs/an5-a-wave-fell-outside-its-interval.md). A wave is such a cohort. Of a cohort's own numbers, only the wide total says how far above the narrow one the truth is.

## Options
| Option | Verdict |
|---|---|
| Estimate the spread of the ratios from the rows' residuals | Not built. One wave among many calm cohorts hardly moves it |
| Bound the truth by the narrow rows for each upload: at most `(narrow − uploads) / (cap − 1)` uploads are at the narrow cap | Reckoned. With caps of 2 and 24 its noise is 22 times that of a difference of two totals, about twice the wide total's. It says nothing of sums, or with a cap of 1 |
| Yu and Hoff's intervals of constant coverage | Reckoned. At best the upper margin falls from 1.96 to 1.64 standard deviations. They need a prior that leaves each row out, and put all 5% of misses on one side, which is the side of the wave |
| The wide total's own interval | Valid, but it reaches far below the narrow total, which is a sure lower bound |
| **From the greater of the two totals' lower ends to the greater of their upper ends** | Chosen, and widened to hold the estimate |

Using both totals needs no correction of the margins. Let the truth be `d` standard deviations above the narrow total's mean, and the noises be independent. The lower end misses with a chance of at most 2.5% + 97.5% · Φ(−1.96 − d), and
the upper one with 2.5% · Φ(d − 1.96). That is 5% at both `d` = 0 and `d` = ∞, and less between.

A rate has Fieller's interval from the two wide totals if the denominator's narrow total is over twice the wide one's margin. Otherwise it runs between the quotients of the two counts' ends. Taking the narrower of
the two each time would add up their misses. The variance of the draw is bounded from the two totals, and not guessed. No constant was fitted.

## Results, and the cost in width
`lib/query/tests/waves.rs` has four calm cohorts of 20,000 warned phones, and ten alike in a wave. Each cell has 10,000 intervals, and gives the share that hold, and their median width as a multiple of the truth.
For the rate, phones with over three warnings overrule 90% of them, and others 15%.

| Epsilon | Phones × mean warnings | Count, borrowed | Count, own | Rate, borrowed | Rate, own |
|---|---|---|---|---|---|
| 1 | 600 × 5 | 69.2%, 0.49 | 99.1%, 1.51 | 93.4%, 0.89 | 100.0%, 1.16 |
| 1 | 1000 × 3 | 92.9%, 0.49 | 99.4%, 1.39 | 93.4%, 1.21 | 100.0%, 1.65 |
| 1 | 1000 × 4 | 75.5%, 0.38 | 99.2%, 1.15 | 93.1%, 0.90 | 100.0%, 1.26 |
| 1 | 2000 × 3 | 87.3%, 0.26 | 99.4%, 0.72 | 94.1%, 0.77 | 99.9%, 1.34 |
| 1 | 5000 × 3 | 87.4%, 0.19 | 98.8%, 0.34 | 98.5%, 0.57 | 99.2%, 0.88 |
| 1 | 3000 × 11 | 96.3%, 0.19 | 96.8%, 0.20 | 97.0%, 0.27 | 97.7%, 0.28 |
| 1 | 30000 × 3 | 97.6%, 0.07 | 97.6%, 0.08 | 97.1%, 0.15 | 97.1%, 0.16 |
| 1 | 1000 × 1 | 96.8%, 1.35 | 97.3%, 3.70 | 98.8%, 6.06 | 100.0%, 6.67 |
| 1 | 1000 × 1.5 | 95.3%, 0.93 | 97.3%, 2.51 | 98.9%, 3.75 | 99.9%, 4.44 |
| 1 | 20000 × 1.5 | 99.4%, 0.09 | 97.6%, 0.13 | 99.3%, 0.36 | 99.7%, 0.94 |
| 3.2 | 600 × 5 | 4.1%, 0.17 | 97.5%, 0.64 | 93.7%, 0.53 | 99.9%, 0.91 |
| 3.2 | 1000 × 3 | 69.5%, 0.17 | 99.0%, 0.52 | 81.9%, 0.48 | 99.6%, 1.34 |
| 3.2 | 1000 × 4 | 12.3%, 0.15 | 97.7%, 0.49 | 94.8%, 0.56 | 99.4%, 0.87 |
| 3.2 | 2000 × 3 | 58.6%, 0.12 | 98.3%, 0.30 | 97.9%, 0.46 | 99.2%, 0.77 |
| 3.2 | 5000 × 3 | 97.9%, 0.12 | 98.1%, 0.14 | 97.5%, 0.27 | 98.0%, 0.31 |
| 3.2 | 3000 × 11 | 97.0%, 0.07 | 97.0%, 0.07 | 97.2%, 0.12 | 97.4%, 0.12 |
| 3.2 | 30000 × 3 | 97.6%, 0.03 | 97.6%, 0.03 | 99.4%, 0.06 | 99.5%, 0.07 |
| 3.2 | 1000 × 1 | 97.0%, 0.45 | 97.3%, 1.22 | 98.0%, 2.68 | 99.9%, 6.67 |
| 3.2 | 1000 × 1.5 | 95.9%, 0.31 | 97.3%, 0.83 | 96.9%, 1.46 | 99.9%, 4.14 |
| 3.2 | 20000 × 1.5 | 99.3%, 0.05 | 98.4%, 0.05 | 99.8%, 0.19 | 99.9%, 0.33 |

Large cohorts lose next to nothing: on the four fleets of `defaults.rs`, their counts' half-widths went from 2.3%, 2.5%, 2.7% and 6.1% to 2.2%, 2.5%, 2.7% and 6.5%. The last had a bar of 6.2% (KD35).
An attempt to win it back widened the cohort's own interval only to the estimate, and not to the whole borrowed interval. It reached 6.4%, and the worst wave's counts fell from 96.8% to 95.5%, so it was not kept.
A second attempt met it, at 6.17%. The upper end allows 1% for what the wide cap cuts unseen, so it misses less than 2.5% of the time unless that much is cut, and then the lower end does. The lower end now takes up the slack, except near the narrow total. No upper end moved.
That spends the coverage which was spare: the worst wave of the table below holds 95.0% of the time, where it had held 96.8%.
Small calm cohorts pay: a count's upper end is about 2,700 above it at epsilon 1, however small it is, and a rate's interval is up to three times as wide. No estimate changed.

`±` with the upper margin would now reach far below zero, so tables give a lopsided interval by its ends.
