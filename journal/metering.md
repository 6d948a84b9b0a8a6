# Metering privacy on the phone

**The problem.** Noise was sized for a phone that reaches every bound of every job on every day, though 98% of uploads hold no warning. So the
example jobs had to ask for large budgets to be readable, and the phone's cap of ρ = 0.25 a day allowed about ε = 27 in 28 days. The main job
still counted only 89.8% of the warnings.

**The design.** The engineer chooses the noise. Each phone pays the real cost of each section that it sends, and sends an empty one when the
job's budget, or ε = 4 in 28 days, would be passed. Aggregators did not change, and uploads did not grow. The measured crates gained 26 lines, because
the worst-case calibration stayed in them for the tests' sake. The alternatives (a cap on days, one meter shared by all jobs) were not built here.

## Choices within it

- **Price the packed record.** The meter reads each section back with the aggregators' own reader, and prices that. Pricing the counted cells
  would have been cheaper, but any later change to counting or packing could then have made the two differ.
- **Keep a sum for each open release, and for each day.** A line for each section would also do. Sums let an account be dropped when its job
  ends, and bound the meter's share of the padded state file.
- **The phone pays jobs on check-ins first.** The alternative was to have offers list them first, which depends on the operator.
- **Worst-case noise needed a margin.** The meter rounds each price up to 2^-40. At a small epsilon that could exceed what rounding the variance up
  had left spare, and the last day's upload would be held back. The calibration now sets that much aside.
- **A job that cannot pay for one answer is refused** at admission. It would otherwise run for a month and release nothing.

## Choosing the noise from epsilon alone

A fixed rule, such as "the budget buys eight answers", suits warnings and would ruin a job on links scanned, which half of all phones have each
day. So the compiler draws 4,000 lives from the schema's guesses, on an uneven fleet, runs the real meter over them, and bisects for the least
noise that holds back 0.5% of answers. Each life is conditioned on having an answer, or else 98% of them would show nothing. Planning all 23
examples takes about a second.

In the full simulation those jobs held back 0.0% to 0.6% on average in the uneven fleet, as intended. The rule is tight, though. In the skewed fleet
the worst day reached 21%, and in a ten-day regional wave `warnings-each-hour` held back 12.5% on its worst day, which is just when it is needed. That
job now sets its own noise, and holds back 0.01%.

## Measuring what is held back

| Option | Verdict |
|---|---|
| Phones count their own holding back, in a job of its own | Exact, but it reports the meter's state, which only the owner should see, and it costs budget |
| The plan's forecast alone | It cannot notice that the real fleet is skewed. Kept as the fallback |
| **Compare the job's `uploads` with a check-in job's count of warned phones, against the job's first day** | Chosen. It uses only what is released anyway |

In the uneven fleet, the estimate for a job's last day was 2.0% where the truth was 2.0%, and in the skewed one 16.7% against 15.1%. It misses what is
already held back on the first day: for the main job in the skewed fleet, 6.2% against 7.6%. It is served apart from the release, whose bytes must never change.

## What was checked

- **Both judges** work out each phone's loss from its sealed records. The Rust judge sees 40 lives of 100 days of the real phone, with failing writes,
  restarts, opt-outs, bad receipts, and jobs swapped in and out. The Python judge sees 30 such lives of the Python phone. Each catches the same seven planted
  bugs. In the Rust lives, the rarest to show were a window of 27 days and a missing job total, with five findings each.
- **OpenDP 0.16** agrees with the charges in `docs/meter-vectors.json` to one part in a million, and that ρ = 0.1995 is just under ε = 4. By its sums, the
  worst 28 days of those 30 lives cost ε = 3.955.
- **The fleets** are in `docs/jobs.md`. The simulation charges jobs on check-ins by lowering each phone's limit, and does not release them. It meters the
  job on domains, and does not release that either. The even and skewed fleets ran before `warnings-each-hour` got its own noise.

## The theorem

**We could not get the full text of Feldman and Zrnic (arXiv:2008.11193)**, only its abstract and the opening of its introduction. We read
two second-hand accounts instead: a later paper's restatement of their Theorems 4.3 (its formula was missing) and 4.5 and Algorithm 3, and a textbook chapter's proof of the
filter by a supermartingale. By those, the result needs three things, and the meter gives each:

1. *A step's cost is fixed before its output is drawn.* A release's cost follows from sections that were sealed before it, and from logged variances.
2. *The costs stay within the budget on every path, and not only on average.* The meter refuses a section before it leaves, and never refunds.
3. *The Rényi order is fixed beforehand.* Each cost is the order times ρ, so the one test on ρ is the same filter at every order.

Their algorithm drops a person for good, and ours drops single sections. The filter's proof uses only the three conditions, so that makes no difference.

A second search again found only the abstract. So we proved what we use, in [privacy-proof.md](../docs/privacy-proof.md). Writing it out showed one gap in the
earlier argument. Treating the gate as an event of probability δ gives a δ that is e^ε times too large in one of the two directions. The claim stands, because
the lifted cohorts' noise is independent of the rest, and the proof now uses that. Someone should still read the paper itself against that page.

## When the share held back is measured

- The table and the console estimate the share that was held back, and every format warns above 5%. It is the plan's forecast, unless a job such as `warning-rate` counts the warned phones beside yours. Yours then needs a `COUNT(*)`, `max_groups_contributed = 1`, no `WHERE` or `ROLLUP`, and nine in ten of those phones in its first day's cohorts.
- A phone also stops at epsilon 4 for all jobs together in any 28 days, and then holds back from all. Releases have the caveat `shared_limit` when that is possible: beside jobs with less noise, in the last days of a release of a week or more, and once jobs that reserve over seven eighths of the limit have run for four weeks.
- A phone that was installed after the job began skips it. With 0.1% of the fleet new each day, that is 2.8% on day 28.
