# Whether a token should last 32 days

**Problem.** The issuer's cost falls in proportion to the length of a run, and doubling the default looked like the largest saving that was left: up to 38 µs of a check-in.
What had [ruled it out](tokens-for-a-run-of-days.md#how-long-a-run-is) was a new handset's wait for a token, and [a spare token](a-token-for-a-new-handset.md) has since ended that.

| | 16 days | 32 days |
|---|---|---|
| The issuer's µs for each check-in, in [one run each](ten-thousand-a-second.md) at 10,000 a second | 53 | 29 |
| All servers' | 359 | 344 |
| Uploads of one phone that a broken enclave can link | 16 | 32 |
| A banned account keeps uploading, and a replaced handset's counts twice, for up to | 33 days | 65 days |
| A leaked seed makes tokens for up to | 37 days | 69 days |
| A new handset's longest wait, if the account service does not say that it is new | 31 days | 63 days |

**We kept 16.** The saving is 7% of a check-in, and did not shorten the p99. Every cost falls on the people whose phones are counted, or on whoever relies on the counts, and the saving falls to the messenger's one server.
For 40 million phones, the whole issuer needs under half a core on average. And the wait is gone only where the account service sends the header, which is optional.

`tally init --days-per-token 32` is there for those who weigh it otherwise, and `tally bench --days-per-token 32` measures it. [The manual](../docs/benchmarks.md) has both figures.
