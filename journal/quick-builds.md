# A quick build for the demo and daily work

## The problem
`make demo` built the release profile: 34 minutes of processor time from a fresh clone. From an edit in `protocol` to a running benchmark took four minutes.
On one core, the last step of `tally` took 567 of 1,186 compiler seconds, because of link-time optimisation, and `tally-lab` has such a step too.
The two were also built by separate commands, and so 25 of our libraries were compiled twice, with different features.

## Options
Each is one command for all three programs, with no link-time optimisation and 16 codegen units. They were built from nothing with 12 jobs, on a machine whose load was near 45, so the times are rough.
The check-in's cost is from `tally bench --mode direct --rate 250 --seconds 6`, once each. At so low a rate it is mostly the servers' idle work, and serves only to compare.

| Optimisation | Processor time, min | After an edit in `protocol` | The demo's run, processor min | A check-in, µs |
|---|---|---|---|---|
| Level 3 | 19.7 | | | |
| Level 2, with four cold libraries at 0 or 1 | 20.0 | | 7.6 | 3,213 |
| **Level 1, with cryptography and counting at 2 or 3, and those four at 0** | **13.5** | 42 s | 7.6 | 3,555 |

We guessed that leaving out link-time optimisation would be enough to halve the time, and then that level 2 would. Level 2 is no quicker to compile than 3.

## What stays
`make release` is unchanged. One command would give `tally` and the aggregator every feature that the lab asks of a shared library, which must not happen to what is shipped.
A quick aggregator is not reproducible, and its benchmark is slower, so neither is published.
