# Why a backlog of phones was sometimes not worked off

**Problem.** After a long outage some runs ended with most phones still retrying. The simulator was behind each time, so we
could not say whose fault it was. It was three things. All figures are from one machine that other work kept busy.

## The front refused what it had already paid for
A front that was behind refused views after a 20 ms wait, but closed new connections only after 100 ms. So it made
handshakes, and then refused the view on each: a full core, and almost no receipts. Phones are now turned away before the
handshake (`ae8263e`). That left a second queue. Handshakes that wait for the vector lanes take such quick turns that the
measure of lag does not see them, and they now have a bound of their own.

`tally bench --mode direct --overload --rate 5000 --seconds 6 --server-cores 1`; the first two rows were run in turn, and the last later.

| | Saved a second, of 10,000 | Their p99, s | Recovery, s |
|---|---|---|---|
| At `f40d163` | 144, 209, 117 | 0.4, 0.6, 0.5 | 1, 1, 1 |
| Refusing before the handshake | 5,540, 3,130, 4,703, 3,188, 2,697 | 4.9, 3.4, 5.0, 3.6, 1.1 | none, 8, none, none, 7 |
| **And bounding those that wait** | 3,235, 4,482, 3,541 | 0.3, 0.5, 0.6 | 9, 1, none |

Recovery is a p99 of 100 ms again. In the last row the machine had up to twice as much work as cores, and the run that never
recovered had missed that before the rush too.

## Simulated phones retry far sooner than real ones, and the simulator is dear
A simulated phone tries ten times, at most 4 s apart. The SDK waits 15 to 30 s, and then longer. So an outage multiplies the
simulator's load by up to ten, and each attempt costs it about three times what it costs the front. Once it lags by its
phones' 2 s timeout, they give up on servers that are answering.

We played `steady.toml`'s 3,000 a second, with the aggregators away for 19 s, and timed each process's wait for a core.

| Front | Servers' cores | Retries | The simulator | Afterwards |
|---|---|---|---|---|
| `f40d163` | 20, shared | Simulated | Took 12 cores | 50,479 waiting, and 141 after 10 s |
| `f40d163` | 4 | Simulated | Held to 2 cores | Under 100 receipts a second, while `curl` got views in 8 to 81 ms |
| Before `ae8263e` | 1 | Simulated | Had all it wanted, later on | **No receipt for 30 s**, with the front at 0.93 of its core |
| Refusing before the handshake | 1 | The SDK's | Kept up | 56,675 waiting, and 5,754 after 35 s |
| The same | 1 | Simulated | Starved | About 600 receipts a second, and a growing backlog |
| And bounding those that wait, twice | 1 | Simulated | Starved | About 100 and 550 a second, and a growing backlog |

Seed 4011 with the ledger rolled back, which had left half its phones retrying, left 2 unanswered when the simulator kept up.

**Not known:** whether one core can work off the simulated phones' retries when the simulator has the cores that it needs.
Closing a connection is not free, and they open some 20,000 a second.

## One generator had been enough, and then was not
On separate machines, two plans that one generator had got through at `19c17c7` acknowledged 15% and 43% at `862ef49`, and over 99%
from four. That looked like a regression, in the fleet or in the fronts' new way of turning phones away.

We played the same topology and `steady.toml` on one Xeon, for 60 s at 2,500 a second, with three cores for the generator and three
for all servers. Every aggregator was frozen from 5 to 18 s. The first three rows were run in turn; other cores were busy.

| Build | Acknowledged, of 149,866 | Still waiting at the end | Attempts that found no front | Simulator's median lag |
|---|---|---|---|---|
| `19c17c7` | 88,179, 96,544, 85,634 | 37,647, 29,788, 39,228 | 437,562 to 463,276 | 2.0 s |
| `c006a30` | 87,470, 101,465, 89,501 | 37,417, 25,992, 36,209 | 411,310 to 457,130 | 1.9 s |
| **`c006a30`, with retries held back** | 126,378, 126,504, 126,042 | 0 | 0 | 4 to 36 ms |
| `c006a30`, dialling addresses in place of names | 46,752 | 80,062 | 545,402 | 2.7 s |

**It is the generator, and it is not new.** Both builds collapse alike once it lags by its phones' timeout, and with four cores at 2,000 a
second `c006a30` recovers. The very same servers work off the whole backlog once the generator keeps up; the rest of those phones are told
`closed`, since a slot lasts 5 s. So the likely difference between the two campaigns is the speed of the generator's machine: the later one
had 830 phones waiting before any fault, against 99. We did not run both builds on those machines. With retries held back, one generator
[got through both plans](fault-campaign.md#the-last-check-on-0b57c9d) there.

- **A wrong guess:** each connection looks up its front's name, on a queue that outlives the attempt. Without names it was worse.
- **Not built:** a cap on attempts in flight would also spare a slow server the storm that we want it to meet, and the SDK's long waits would
  leave no retry inside a short run.
- **Chosen:** a retry must first make one trip through the simulator's own queue of tasks, and only 16 for each thread may be doing so. An idle
  simulator adds a millisecond or two, and a full one lets through what it can finish. First attempts never wait. The report's `retry_lag_ms` says how
  much was held back: a median of about 4 s in these runs, so the servers met a smaller storm than real phones on that schedule would make.

## Fast retries through the relay: what the simulator could show
`workloads/retry-storm.toml` stops every aggregator for 30 s at 3,000 a second, while phones retry every few seconds without end. `tools/bars retry-storm` demands that the
backlog be gone within 60 s, and that the simulator held no retry back.

| Where | Result |
|---|---|
| All servers on one virtual machine, and three generators of eight cores | **Not cleared**: 55% saved by the end. The servers' machine was half idle, but the tunnel that carries its traffic had a full core throughout, and the generators held retries back by 2 to 4 s |
| One machine with three times as much work as cores, at a third of the rate | Cleared 16 s after the aggregators returned, with every check-in saved. Retries were held back by 6 s at the median |

Neither run tests the bar: the first measured the tunnel, and the second met a smaller storm.

## A generator that holds nothing back
A whole simulated phone is too dear to retry on time, so the storm moved to the benchmark, whose phones only seal and check receipts. `tally bench --fault outage` kills every aggregator for the
second quarter of the trial. Each phone then retries on a new connection, after a random part of a backoff that doubles from 0.2 to 4 s, and ignores `Retry-After`. The report says how late attempts began.

`--mode direct --rate 3000 --seconds 120 --hour-s 60` at `3ef7019`, one run each, on a quiet EPYC of 32 cores without IFMA:

| Servers' cores | Attempts a second, at most | Backlog gone after | Not saved | Attempts' lateness, p99 |
|---|---|---|---|---|
| Six | 52,000 | **10.9 s** | 0 | 215 ms |
| Two | 70,000 | Never, while the load lasted | 28,049 | 1,647 ms |

Two cores could not have met the bar: it takes 4,500 a second, and they hold about 3,400. But they saved only about 1,500 a second during the storm, because a connection that is turned away still
costs an accept, a read and a close. So a relay needs room for refusing as well as for serving. Refusing before the hello is parsed might help, and was not built.

We put the 215 ms down to the generator's CPU, and spared its phones the checking of certificates (`54332af`, since removed). **That was a wrong guess.** A second run on six cores had 201 ms, with 55,500
attempts a second, and the backlog was gone after 11.8 s. We do not know the cause. It is a tenth of the mean backoff, where the simulator's was 5 s, but it is over the 100 ms that `tools/bars` allows.
