# Rates and percentiles in a job with no room for pairs

**The problem.** A job with over seven counts, or a percentile by rows, sent each count once, under a cap of four times its typical size. A busy phone lost more of one count than of another, and no interval allowed for it
([AS1](bugs/as1-an-average-cut-its-sides-unevenly.md)). The fix had to work with the phones that are in the field.

| Option | Verdict |
|---|---|
| The phone scales all its counts down together | Exact for what is sent, but only new SDKs would do it. It needs a new edition, which every phone in the field skips. Not built |
| Each quotient takes a phone's first rows, as with bounds of one's own | The draw weights a cohort after that, so caps still cut unevenly wherever a phone has two cohorts. Not built |
| Refuse such jobs | An average beside a median is an ordinary question. Not built |
| Keep the caps, and add `cut` | With six rows a phone, 1.3% are over 24. The allowance for those would be a fifth of all rows. Reckoned, and not built |
| Caps of 16 times the typical rows, and `cut` | Built. With 40,000 phones, noise then hid the example's percentiles in 930 trials of 3,000 |
| **The same, with 8 times in a job that has a percentile** | Chosen. Each bucket has only some of a phone's rows |

All the caps of such a job hold the same number of rows, so a phone with no more is cut nowhere, whatever its values are. A percentile's ends move to the quantiles that would hold if all the lost rows were below it, or all above.

Jobs with pairs keep a wide cap for each count by its own typical size. Equal caps there would multiply the noise on a rare numerator, and `cut` measures their loss already.
