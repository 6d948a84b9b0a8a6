# What an idle deployment costs

## The problem
The aim was 20 ms of CPU a second with no phones, and 100 of fixed costs under load. Release 0.1 took 103 and 503. **Neither aim was met.**

All figures here are from the test profile, on a machine whose load was about 170, so they are too high and move by a fifth between runs. The idle ones are the CPU clocks of every process of
`tally init --core segments`, with one job and the real clock, on three cores for 12 s. Builds that are compared ran at the same time.

## Where it goes
The profile is flat: switching tasks takes 15%, and no other function 4%. There are about 750 wakings a second, at about 75 µs each. So only their number matters.

| Calls a second, by `strace` or from the code | What they are for |
|---|---|
| 20 for proposers' news | A silent leader is replaced after a second |
| 20 to keepers, and 6 to stores | The holder, a front and each node confirm once a second that they still could commit |
| 12 reminders from the front | Choosing a node |
| 10 to follow the log, and 6 polls and pings by the relay | Leaving a frozen proposer or front |
| 6 to compare blobs, and 3 for endorsements | Repair |

Nearly all of them detect failures. By our reckoning, 20 ms needs them to be three times rarer, and so failover that much slower. We chose not to.

## What was tried
| ms a second, two runs | Before | One thread for each witness, keeper and proposer |
|---|---|---|
| The proposers | 26.9, 24.1 | 22.7, 20.3 |
| Their wakings | 345, 339 | 137, 131 |
| The witnesses | 4.9, 4.6 | 4.4, 3.9 |
| Everything | 59.8, 55.8 | 57.9, 51.6 |

We had guessed that it would halve their cost. It was kept. Under load its gain was lost in the noise.

## Under load
At 200 check-ins a second in `tally bench --server-cores 2`, the proposers took 105 to 212 ms a second and the witnesses 90 to 142, with or without TLS. The benchmark's clock runs fast, so each hour's probes, checkpoints and closes come hundreds of times
as often as in service. We did not separate that share.

A keeper's vote costs 200 to 300 µs with a sync of its own, and about 50 µs when several share one. Its profile is led by switching threads and by the disk. To sync on the serving thread would save the switches, but a keeper whose disk hung could then not say so.
So the way to a cheaper keeper is fewer, larger batches. A store's put was not changed.

Not tried: the blobs' digest could ride on the news, and followers need not follow each other while they hear the leader. Together those are 13 of the proposers' 47 calls a second.
