# Trying a job without a cluster

**The problem.** A newcomer could plan a job, and could not get a number from one: a new deployment has no phones, and its first release is hours away.
The aim was an answer in under 30 seconds on two cores, from the real code, beside the truth.

## How much of the fleet to simulate
We expected to need a sample of the 40 million phones, and mostly do not. A phone with no rows in the release adds nothing to it, and costs two random numbers.
Only the others are drawn in full, with their earlier days, so that their meters are as worn as they would be. For a job on warnings that is 800,000 phones.
Jobs on `check_ins` have a row from every phone, and still need a sample.

| For the rest | Verdict |
|---|---|
| Shrink the noise and the threshold with the fleet | It would no longer be the user's job, and integer noise cannot shrink 10 times |
| Replay each sampled upload many times | Exact, but a large job would sort 40 million cells |
| Count the sample exactly, multiply the totals, and then add the job's own noise | Chosen. The report gives the factor, and warns when ten sampled phones could pass the threshold |

The sample ends at a deadline or at a bound on memory, whichever comes first. A fixed size would have been repeatable, but the work for one phone varies a
thousandfold between jobs, and a fixed size keeps no promise about time.

The 23 example jobs took 0.6 to 5.0 s each (release build, pinned to two cores of a busy machine, one run each), and 17 needed no scaling. The worst job that we could think of
has 64 cohorts in an upload, 100 warnings a day on every phone and a four-week release. It took 18.6 s and 640 MB, after which we bounded the number of cohorts too.
A CSV of 5 million rows took 18.6 s and 1 GB. Files are not sampled, so a larger one takes longer.

## What "true" means
Our first version took a true percentile from the job's own buckets. It agreed with the released one to within 1, which was the bucketing error hiding itself:
both were interpolated in the same bucket. The truth now comes from the rows' values. Likewise each row is counted alone for the truth, so that no bound applies.

That makes the trial less flattering than the plan. With default bounds, a count of warnings comes out 5% under the truth, far outside its interval, so
the report says how much the bounds, the meters and the thresholds each took. It shows the last release of the first 28 days, when meters are emptiest.
For a table as busy as `links_scanned`, the default noise had 19% of the total held back on that day.

## In the console

| Option | Verdict |
|---|---|
| Link the simulator into the front | The production binary would hold a simulator again, and a trial could not be stopped or bounded in memory |
| Compile it for the browser | No load on any server. But the crates link AWS-LC, and the console has no build step |
| Run it in `tally console`, on the engineer's machine | It would be missing for everyone who reaches the console through a company's proxy |
| The front runs `tally-lab` as a child | Chosen. One at a time, one thread, niceness 10, killed after 20 s or when the engineer hangs up. Leaving the program out turns the feature off |

Niceness 19 would yield more, but on a saturated core it gets 1.5% of the time, and even compiling the job would miss the deadline.

## What a trial simulates

- **A simulated fleet** follows the plan's guesses. Its columns are drawn independently, so it tells you how good an answer would be, and nothing about what the answer is. A note names any count whose truth is 0 throughout. The release is the last of the job's first 28 days, when meters hold back most. After ten seconds the phones simulated so far stand for the rest, which makes cohorts near the threshold rough.
- Each phone uploads once on each day on which it has events, and the release shown is the one with most uploads. `--scale 100` counts each phone 100 times, and leaves the noise and the thresholds as they are.
