# The check of `b229b03a`

This repeats [the check from outside](checking-without-raft.md) after the last change to the servers and the SDK. Whoever wrote that check chose the runs and their seeds, which had never been played.
The machine had 32 virtual cores, shared among the three kinds of run, and no compiler.

**No record shows a lost or doubled upload, a wrong number, a second token or a fork.** One seed missed a deadline, one judge was wrong, and two runs were not finished.

| What | Result |
|---|---|
| At 3,000 check-ins a second: `peak-4601`, `sick-disks-46`, `sick-clocks-46`, `sick-links` and `attacks` | Held. All 1,459,977 check-ins were saved |
| Likewise, `peak-changes` | All 389,385 were saved. `check.py` passed it, and the fleet's judge did not: see below |
| Seed 46 of `standbys`, `teams`, `tangle`, `churn`, `late-retries`, `ballots`, `sites`, `snarl`, `gateway-keys`, `ledger-ends`, `keepers-forget`, `issuer-starts` and `registers`; `drawn-46005` | Held |
| `outside` 2383 and 552, with 22 and 33 faults | Passed |
| `power`, which had been starved | Held |
| `storm-1` and `tempest-1`, which had been starved | **No verdict.** We stopped both at our own limit of seven minutes |
| The six rehearsals of `make upgrade-test`, side by side, and its test of 0.1's phones | Passed. Each upload was counted once |
| The simulator's seeds 20,001 to 21,000 | 999 passed. **Seed 20,325 failed** |

## Seed 20,325
"No receipt came for 2.50 s after the cut moved", where 2 s are allowed. The judge of the promises found none broken in that run.
Within the four seconds before, all three disks of that triple had been wiped, three keepers' disks were emptied or restored, and every server had been killed. One node was then cut off from everything, and receipts came again once the cut had moved on.
We take it that the triple had not yet begun to serve, and needed that node to begin. We have not shown that. The check is unchanged, and this is SR2 among the known issues.

## The judge and a group that is added
In `peak-changes` the fleet's judge called P1 broken in 17 uploads, and the rule on tokens in 21. All were hostile second uses of a token, or their first uses, at the group that the run had added.
The judge learnt which groups are shards only at the start. So it held that group to Raft's rule, by which a second use is never told `saved`.

We first counted the record with a script of its own. Each of the 389,385 honest uploads was in the releases once. Of each of the 123 pairs with one token, exactly one was.
The judge now takes an added group for a shard, and the same record passes. Its new test failed before that, and still catches both uses counted, or neither.

## Not run on this commit
The rest of `make promises` and `make outside`, `make faults`, and `make planted-bugs`, of which [most ran on an earlier one](planted-bugs.md).
`make simulate` has never been run whole without Raft. Besides these thousand, 1,595 seeds passed at `7b0cf15e`, 50 at `734a743d`, and [2,202 earlier](runs-of-ci.md).
