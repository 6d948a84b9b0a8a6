# A stall is not an overload

**Problem.** One pause of 200 ms, at half the capacity, should refuse nobody: the queue that it leaves drains in another 200 ms. But two rules took that queue for
overload. The relay refused views as soon as 2,048 uploads were late, which at 15,000 a second takes 140 ms. And [a serving thread](refusing-quickly.md) refuses
once work has waited 30 ms, while a stall hands it 100 ms of work at once.

## Uploads that wait for the next server

The count is now only a floor. Views are refused once uploads have been late for 600 ms on end, as in CoDel. If the queue comes back within a second, it is the
same overload, and they are refused at once. So a real overload pays the 600 ms only at its start. In the model in `serving/src/backlog.rs`, twice the capacity
has the excess refused and the wait comes back under 150 ms.

A limit of "half a second of the recent rate of answers" would also pass a stall. We rejected it on paper, since the queue would then stand at half a second for as
long as an overload lasts.

## A thread's own queue

To give every queue some patience is simple, and [was tried before](refusing-quickly.md#refusals-below-capacity). By our arithmetic, patience enough for this stall
makes the first 3% of a ten-second rush wait over 100 ms to be refused. So a thread looks for the stall itself. If it had no new work to judge for 50 to 500 ms, and did
little else meanwhile, it refuses nothing for twice that long. That covers its own pause, and one of the network or the callers.

`tally bench --fault stall-…` on four cores of a heavily loaded EPYC, one run each. Check-ins that were not saved:

| What stalls | `direct`, 3,500 a second | `pooled`, 15,000 a second |
|---|---|---|
| The aggregators | 0 | 0 |
| The relay | 0 | 0 |
| The front | 0 | 21 |

On two cores at 4,000 and 12,000 a second, which was well over half of what they could do, the same six had 0, 273, 10 and 0, 0, 0.
