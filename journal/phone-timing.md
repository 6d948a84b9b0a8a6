# Hiding a phone's warnings from a stopwatch

**The problem.** Uploads all had one size, but not one timing. The operator writes the jobs, so he could log some with a filter and a long
list, at a negligible epsilon, and time the gap between a phone's view and its upload. A row that passed the filter cost far more than one
that failed. The audit saw nothing wrong, since no release was made.

Looking for the same fault elsewhere found five more places where the warnings showed:

- The state file holds the warnings, and a fetch of tokens, a retry and a receipt each copy, encode and rewrite it.
- That file's size, and the history's, followed the counts. So did the chance that a write failed on a nearly full disk.
- The disclosure looked each label up by walking the whole list.
- A warning recorded during a check-in held the phone's lock, and the operator can send the link that causes it.
- The example app recorded a warning and checked in at once.

**Options**, weighed on paper.

| Option | Verdict |
|---|---|
| Count in constant time, over 1,000 rows whether real or not | Every phone would do the worst case's work each day, and every later change to counting would have to stay free of branches |
| A random delay | It only raises the number of samples that he needs, and he can make the difference seconds long |
| One fixed time around each whole step of a check-in | The step also verifies the offer, whose cost he chooses. He could tune that until only a warned phone overran |
| **A fixed time around each piece of private work, and nothing else** | Chosen. Public work may take as long as it likes |

The time for counting has to come from the offer, so the offer's work needs a bound. A job's length in bytes bounds the tests that a row
goes through, whatever kinds of test are added later, so `work` is that length plus a little for each field. The limit is part of `Limits`,
which admission uses too. Counting looks at the clock at each row, and gives up for an empty record when three quarters of its time are gone.

The state file is padded to 512 KiB plus the pending upload. Padding for 1,000 warnings of the largest legal size would have meant over a
megabyte for each write, so the warnings now also have a bound of 256 KiB together. Simulated phones neither wait nor pad.

**The deterministic test** needed a clock that advances with work, or it could only show that the fixed times exist, and not that all
private work is inside them. It ticks at each allocation and each free. That is why dropping the old copy of the state has a fixed time of
its own. My first version with tokens failed by chance, because RSA blinding allocates a varying number of times; the test now makes the
blinded requests before it starts the clock.

**Measured** through the Python SDK, a real relay and the `dev` profile, on a busy machine. The offer had more filters and lists than a phone
takes on. Each figure is the median pause in milliseconds, for phones with no warnings and with 1,000. z is the Mann-Whitney statistic.

| Pause | Before, 24 phones each | z | After, 200 phones each | z |
|---|---|---|---|---|
| open: returns | 46.07 and 50.81 | 1.01 | 153.21 and 150.69 | -1.65 |
| tokens: view | 0.18 and 0.18 | 0.16 | 150.47 and 150.47 | -1.19 |
| tokens: asks the issuer | 6.08 and 10.90 | 1.48 | 281.12 and 281.46 | 1.26 |
| tokens: returns | 1.95 and 4.20 | 4.54 | 278.27 and 278.29 | 0.34 |
| check-in: view | 0.06 and 0.06 | 0.39 | 300.52 and 300.52 | -1.08 |
| check-in: uploads | 5.68 and 251.84 | 5.94 | 2770.86 and 2770.99 | 1.37 |
| check-in: returns | 0.10 and 0.10 | 0.47 | 150.43 and 150.43 | 0.89 |
| retry: uploads | 3.53 and 3.04 | -0.21 | 429.78 and 429.72 | -1.55 |
| retry: returns | 3.35 and 3.53 | -0.31 | 280.28 and 280.13 | -0.96 |
| model: view | 0.11 and 0.11 | -0.89 | 150.44 and 150.44 | 0.38 |
| model: returns | 2.30 and 2.85 | 0.35 | 453.12 and 453.01 | -2.21 |

All 200 warned phones finished counting in time: the heaviest offer took about a quarter of a second of the 1.9 s that it is given before
the cutoff. The largest of eleven z values, 2.2, is what chance gives about one time in four. Nothing has been measured on a real phone.

**Two false alarms.** With 400 phones the test later failed in about half of its runs, in two ways. Both were faults in its set-up.

- The phones' files were not all of one size. The test had waited for the front to offer the heavy jobs, and not for the relay, which keeps an offer for a
  minute. Forcing that race reproduced it: 53 quiet and 43 warned phones had the earlier, empty offer, and within each offer all sizes were equal.
- The pause before a request for a token differed by 0.6 ms (z = −9.3), in one run of three. That is the time of one RSA blinding. Each half was copied from a
  phone of its own, and each of those had drawn its own day for fetching the next token, so we infer that one half blinded two tokens and the other one.
  Both halves now descend from one phone.

Four runs of 400 phones then passed. The pause before the upload was within 0.2 ms of 2759.1 in both halves, and no z in any comparison passed 2.8.
Before the request for a token, the warned half's median was later by up to 0.15 ms in three of the four. That is within chance at this size, and we did not take a larger sample.
