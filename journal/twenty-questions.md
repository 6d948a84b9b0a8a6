# Twenty questions

## The problem
[Twenty questions](../examples/questions) were written as a new user would, before any example job had been read. Sixteen were accepted, and seven gave an answer that one could act on. The aim was sixteen: in a result's ten largest cohorts, rates within 2.6 points, and counts and percentiles within 10%.

## What changed in them
Each has epsilon 0.85 in place of 1, so that all fit together. Nine have [`per = 'phone'`](rates-per-phone.md), as their plans advise. Questions 3 and 16 are in the forms that their refusals name. Nothing else was tuned.

## Results
**The aim was missed by one, in both of two runs.** A run is one trial of each on 40 million simulated phones (`make twenty-questions`). A figure is the worst of those ten cohorts, as a multiple of what is allowed. A rate is judged by its interval and its error, and any other number by its error.

| Questions | First run | Second | Can be acted on |
|---|---|---|---|
| 2, 3, 7, 8, 11, 12, 13, 14 and 17 | Under 0.4 | Under 0.4 | Yes |
| 1, 6, 15 and 18 | 0.47 to 0.77 | 0.51 to 0.87 | Yes |
| 16 | 0.5, in a trial by itself | 0.64 | Yes |
| 9 | 0.61 | 1.23 | Sometimes |
| 5 | 1.35 | 0.83 | Sometimes. A third trial gave 3.3 |
| 4 | 1.09 | 1.48 | No |
| 10, 19 and 20 | 3.4 to 7.9 | 3.1 to 6.2 | No |

If counts and percentiles must have intervals within 10% too, the runs have nine and ten. The rates of questions 3, 14 and 16 are far under 2.6 points, so that bar says little of them.
The first run took question 16's rate for an average, which is why it was tried again.

## Why the others fail
- **10, 19 and 20** have a few thousand phones or fewer in their tenth cohort (reckoned from the schema). At this epsilon a rate within 2.6 points takes about 8,000. Longer releases or fewer groups would do.
- **4 and 5** have small cohorts whose wide totals are too noisy to measure the ratio of true to narrow counts, even together. We reckon that ratio's error at 9%. A firmer prior would pass here, but only because a simulated fleet is just what its schema guesses, so we left it.

We also thought of shrinking each narrow total toward `uploads`, which has less noise. By our reckoning it would help only question 4, and it would change the estimates of logged jobs.

## A second look
Nothing was changed, and no run was repeated, so the miss stands. The gains below are reckoned from the plans' noise.

| Idea | Gain | Why it was not built |
|---|---|---|
| Send a rate's numerator and its complement, which no phone adds to in full at once | 0.72 times the width at a rate of 15%, and 0.51 at 40% | Questions 10, 19 and 20 need 0.15 to 0.3. The noise is calibrated for every counter at its cap, so the privacy proof would change |
| Give a quotient's noisier side most of its share of ρ | 0.72 times question 9's error | It serves only one sum over another on `check_ins`, which is that question's shape |
| Pool the ratio of true to narrow counts over the last week's releases | That ratio's error falls from about 8% to 3%, in questions 4 and 5 | A release's estimates would depend on earlier releases, and lag in a wave, when they matter most. `tally release sum` already gives a week's counts that gain |
