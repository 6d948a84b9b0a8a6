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

We put the 21 down to the receipts. When the *next* server stalls, a thread goes on serving views and sees no gap, and then has 200 ms of receipts to send at once.
So a silence of the next servers of 120 to 500 ms now excuses every thread too. At 18,000 a second, in turn, a front's stall left 0, 19 and 0 unsaved before, and
0, 0 and 0 after. That is too few runs to prove the cause. The other five cases then had none, in one run each.

Overload is still shed. With `--overload --seconds 5` on two cores, once each, refusals had a p99 of 72 ms in `direct` and 69 in `pooled`, and saved check-ins 295 and 313.

## The front's own rule, and the check-ins that went unsaved

One benchmark at a third of the capacity had left 22,936 check-ins unsaved, and [nobody knew why](refusing-quickly.md#refusals-below-capacity). Besides the thread's rule, a front
refused *every* view while over 4,096 uploads waited for a group and the last answer had taken 150 ms. At 10,000 a second, any pause of the group of 0.4 s does that. The benchmark's
phones do not retry, so each refusal is a check-in that was not saved. The front now uses the relay's rule for each of its groups.

With the old rules at 10,000 a second, `pooled`, with no relay, four stalls of the front or the group refused 0, 0, 4 and 48, and with the new rules none. So a stall does cause refusals far
below capacity. That the bad run met stalls is an inference: its machine was unsteady, but no trace of it was kept, and we did not reproduce so many.

We then ran the default deployment on two virtual cores of an EPYC, at half the capacity that a search had just found (3,287 a second `direct`, 7,451 `pooled`). Each role was stalled
twice in each mode, and nobody was refused in any of the twelve runs. `tools/bars stall stall-pooled` does the same.

Nearer the capacity some still are: 3, 0 and 57 of 10,000 at three quarters of it in `direct`. So were 1,430 and 7,253 of 80,000 at 20,000 a second on a machine
with more work than cores, where the old rules refused 1,467 and 287. We did not find out why the new rules did worse in that pair.
