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
