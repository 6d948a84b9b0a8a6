# A stall is not overload

**Problem.** One benchmark at a third of the capacity had left 22,936 check-ins unsaved, and [nobody knew why](refusing-quickly.md#refusals-below-capacity).
Load was shed by two rules, and both looked only at the present moment.

- A serving thread refused a share of views once it lagged by 30 ms. After a stall, it has a burst to work off, and so lags.
- A front refused *every* view while over 4,096 uploads waited for a group and the last answer had taken 150 ms. At 10,000 a second, any pause of the group
  of 0.4 s does that. The benchmark's phones do not retry, so each refusal is a check-in that was not saved.

`tally bench --fault stall-fronts`, `stall-aggregators` and `stall-relays` now freeze a role for 200 ms. With the old rules at 10,000 a second, `pooled`, with no relay,
four such runs refused 0, 0, 4 and 48, and with the new rules none. So a stall does cause refusals far below capacity. That the bad run met stalls is an inference: its machine was
unsteady, but no trace of it was kept, and we did not reproduce so many.

**Choice.** Shed load only for a queue that stands, as CoDel does (RFC 8289). A front's groups and a relay's fronts now share one rule, `serving/src/backlog.rs`: views are refused once
uploads have been late for 600 ms, or at once if that is a relapse. A thread that was held up refuses nothing for twice as long as it was.

## Measured

The default deployment on two virtual cores of an EPYC, at half the capacity that a search had just found (3,287 a second `direct`, 7,451 `pooled`).
Each role was stalled twice in each mode, and nobody was refused in any of the twelve runs. `tools/bars stall stall-pooled` does the same.

Nearer the capacity some still are: 3, 0 and 57 of 10,000 at three quarters of it in `direct`. So were 1,430 and 7,253 of 80,000 at 20,000 a second on a machine
with more work than cores, where the old rules refused 1,467 and 287. A starved server has less capacity than it seems to, but we did not find out why the new rules did worse in that pair.
