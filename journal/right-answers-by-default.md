# Right answers under the default options

## The problem

In version 0.1, `SELECT action, COUNT(*) FROM warnings GROUP BY action` released `reported` as 81,210 ± 286, where the truth was 119,746. A phone kept its busiest cohort and
added at most 3 to it, so rare cohorts lost most, and the interval covered only the noise. The same kind of loss had other forms:

- A default count of `links_scanned` was 42% low, since the cap was 3 whatever the schema expected.
- The example trial read model 4 as 13.1% overruled against model 3's 15.3%, where the truth was 18.3%. The phones on which model 4 misfired ran out of budget and fell silent.
- The main job read 18% low on a fleet with a log-normal tail, and recovered at each renewal.
- A rate over 28 days had the same interval as over one, since its cap was multiplied by the days.

Each release carried a caveat, and none said how large the error was. The mistake was to warn of a loss that could be measured.

## Options

| Option | What it gave | Verdict |
|---|---|---|
| Larger default bounds, chosen from the schema's guesses | On the guessed fleet, four cohorts and a cap of 5 put every count within 0.2% | It is only as good as the guesses, and nothing shows when they are wrong |
| No caps, and a meter that scales a whole upload down, with one small job to measure the scaling | 0.41 to 0.75 times the error, in simulation | An aggregator adds 1 to `uploads` for each cell, so that price cannot be scaled. It also assumed that all cohorts lose alike, which is false in exactly the trial above |
| Draw one cohort without bias, and send each count under a narrow and a wide cap | Below | Chosen. It changes neither the enclave nor a job's encoding |

A simulation of the third, in NumPy, came first. With six plain jobs at epsilon 1, the share of intervals that held the truth went from 83%, 63%, 46% and 38% to 97% or 98% on four fleets.
Its constants were chosen on the fleets *guess*, *tail*, *heavy*, *wave* and *trial*. One was chosen after seeing *clumps*: the 0.5% by which a rate's interval is widened, without which 28-day rates held 53% of the time there, and with which 84%.

## What was built

- **Caps.** With `e` the mean weighted count that is not zero, the wide cap is `16e`. The narrow one lies between `1.3e` and `4e`, where its noise equals what a heavy tail would lose in the median cohort.
- **Shares of ρ.** 30% for `uploads`, 35% narrow, 30% wide and 5% for `cut`. If the plan would then withhold over 5% of the events, they are 60%, 20%, 17% and 3%.
- **The estimate.** All rows of one level give a pooled ratio `g` of true to narrow totals. A row's estimate lies between `g` times its narrow total and its wide total, weighed by their variances.
- **The wide counter has the count's own name and place.** So measures keep their columns, and a reader that knows nothing of pairs still shows an unbiased number.
- **Sums** get the caps of their rows, times the most that a row can add. The schema's guess at a number without `expect` is a Zipf law from its least value, which would have given `AVG(confidence)` a wide cap of under four real rows.
  Aggregators draw no noise above 2^20, so a wide cap is lowered to what can be drawn. Below `4e`, the job gets single counters and `bounded`.
- **A job with only `uploads` keeps the old form.** It has nothing to weight, so a draw would gain nothing and lose the phones with an old SDK.
- **Adding up** cohorts or releases sums the noisy totals and estimates once. Estimates share the error of `g`, so their margins cannot be added in squares. The console asks the front for such sums, and has no copy of the estimate.
- **The trial** cannot multiply one draw by `--scale`, which would multiply its variance by the scale too. Drawing for each copy is too slow at a scale of 100,000, and the exact mean would flatter the intervals.
  It takes `scale · mean + √scale · (draw − mean)`, which has the right mean and variance, and is the phones' own draw at a scale of 1.

## What the simulation had missed

| Found | By | Change, and what it gave alone |
|---|---|---|
| A wide total 3σ from the pooled estimate, either way, made a row go by that total. Noise does that to 1 row in 370. An hourly count of 2,340 came out as −1,704 | The test of the hourly wave | Only totals that are too high count, and from 3.5σ. The quietest of 200 waves then read 1,647 |
| The guard against dropped narrow counts was a switch: a row went by its wide total if it had fewer narrow rows than uploads. That cannot see a region in which a quarter of the phones are new, since phones have 1.5 rows each | Reasoning, then a test | Rows are compared with the pooled rows for each upload. A first form, which kept the switch, held 79% of the time in such regions. Now the shortfall beyond 2σ is added to the narrow total's variance, and 87% hold. With half or all of the phones new, in a region or everywhere, 95% to 96% do |
| `cut` did nothing below 4σ, and much above | A fleet with a power law | Its excess over 2σ widens the upper end too. Its gain alone was not measured |

I first blamed the −1,704 on the guard, and made that soft. The number did not change in its last digit, which pointed at the other rule.

**Coverage.** The simulation's design gave the job that counts capable phones ρ = 0.00001, so a noise of 1,200. That shows 99% only above 120,000 phones, and smaller fleets would read "at least" for good. It has ρ = 0.0006 instead.
A front logs it with the first job that needs it. Logging it in every deployment from the start would have taken budget from fleets that ask no such job, and had the ledger's replicas decide a new kind of entry.

## Results

These are from `tally job try --events`, with a day of 100,000 phones scaled to the fleet's size. Six plain jobs at epsilon 1 were each run 20 times: by action, region, model, sender and category, score, and language.
The first seven fleets are the simulation's. The next five were written before any result was seen, and the last three after the last change to the estimate. No constant was fitted to those eight.
The aims were 93%, 85%, 95%, 15% and 6%.

| Fleet | | Hold | In large cohorts | Released | Worst large count | Their half-width | Hold, before the three changes above |
|---|---|---|---|---|---|---|---|
| *guess* | As the schema guesses | 97.6% | 98.9% | 99.7% | 4.7% | 2.6% | 97.5%; 99.4% |
| *tail* | Log-normal chances | 97.7% | 99.4% | 99.7% | 6.3% | 2.6% | 97.2%; 98.9% |
| *heavy* | Bursts, correlated columns, users who stop reacting | 97.2% | 95.3% | 99.1% | 9.3% | 2.8% | 96.5%; 91.6% |
| *wave* | A regional outbreak | 97.5% | 98.5% | 99.8% | 5.3% | 2.1% | 97.4%; 98.6% |
| *trial* | One model misfires | 97.4% | 99.5% | 99.8% | 5.9% | 2.5% | 97.4%; 99.0% |
| *clumps* | Each region and model has its own number of warnings | 96.8% | 98.7% | 100.0% | 7.4% | 2.7% | 96.5%; 98.1% |
| *groups* | A fifth of the size, with spam groups | 98.0% | 98.6% | 97.6% | 6.6% | 4.8% | 97.2%; 96.4% |
| *single* | 300,000 warned phones, one warning each | 97.6% | 97.3% | 97.0% | 4.9% | 3.4% | 96.7%; 98.1% |
| *lognormal* | Log-normal counts | 98.2% | 98.6% | 99.6% | 5.7% | 2.6% | 98.2%; 98.5% |
| *polarised* | Seven warnings on one model, and one on the rest | 96.0% | 98.4% | 99.4% | 3.4% | 2.4% | 95.5%; 98.6% |
| *storm* | 8 to 19 warnings on some phones of three regions | 97.5% | 98.7% | 99.5% | 4.6% | 2.5% | 97.4%; 98.3% |
| *flood* | Six warnings each | 97.6% | 99.5% | 99.0% | 2.7% | 2.0% | 96.9%; 97.0% |
| *pareto* | A Pareto tail | 97.5% | 96.4% | 99.9% | 6.6% | 2.3% |  |
| *twopeaks* | One warning or ten | 96.4% | 96.7% | 98.6% | 6.7% | 3.2% |  |
| *gradient* | Smaller regions have busier phones | 94.3% | 98.1% | 98.7% | 3.8% | 2.3% |  |

- **The trial**, on day 7 of *trial*, named model 3 as less overruled 40 times of 40, and again with `noise = 'typical'`. One run read 18.1% ± 0.7 for a true 18.3%.
- **The main job**, on day 28 of *tail*, released at least 93.9% in 12 runs, and its largest cohort was at most 2.1% off.
- **A rate by model over 28 days** had 33% of a day's interval for the largest model, and 43%, 45% and 36% for the others, on the simulated fleet.
- **A sum, an average, a `ROLLUP` and a median**, 10 runs each on *guess*, *heavy*, *clumps*, *groups* and *twopeaks*: 94% or more of each job's intervals held.

**Misses.** On *groups*, a large `SUM(score)` was 15.5% off once, and their half-width was 6.3%. In the small fleet of `lib/query/tests/defaults.rs`, plain counts have 6.1%, a sum 7.8% and a `ROLLUP` 6.9%.
I took that test's first failure for the `ROLLUP`'s, and it was the sum's. The job by region releases only 82% to 86% of the events of the two smallest fleets, and the other five jobs make up the mean.

## What it costs

- Large counts have intervals of about ±2.6%, where 0.1 claimed ±0.2% around a lower number.
- The example trial gives the largest model's rate to ±0.77 points, and not ±0.15.
- The main job releases 94% of the warnings, and not 96%, and its median cohort's error is 3.8%, and not 2.3%, on a fleet that is just as guessed. Its counting takes 96 s of processor time a day, and not 40.
- `waves-by-category` needs epsilon 0.9, and not 0.75, to show a wave as plainly. `new-scam-domains` keeps its own noise, since the worst case would double its threshold, and so says "at least".
- The demo's 12,000 phones give wide intervals, so its two sampled jobs have epsilon 8.
- **No interval covers what a few phones do.** In one test fleet, 420 phones with 25 to 318 warnings each had 1.8% of all events beyond the wide cap. Counts by action then held 81% of the time, and were seldom marked. [Rows now pool that sign](phones-beyond-the-wide-cap.md).

## From two totals to one estimate

- A large cohort's estimate goes by its own wide total. A small one's is its narrow total, times the ratio that all cohorts show together, and is too low in a wave.
- The interval holds all that the cohort's own two totals allow, so a small cohort's is lopsided, as in `220 (150 to 2900)`. Longer releases, a larger `epsilon` and sums narrow it.
