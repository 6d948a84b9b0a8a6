# Judging nodes

## The problem
Three judges read what clients saw: `checker`, `outside/judge` and `promises/check.py`. All were written for Raft groups. With nodes as the default, 138 of the 190 tests of `outside/` ended in one error, and `checker` failed right runs after a restore.
An earlier port, at `6e780f4e`, had made three checks weaker without need, and lacked the rules that were tightened since.

## When may a token count twice?
A shard remembers a day's tokens in its checkpoints. Each count begins from the latest that the ledger does not show as lost.

| Rule | Result |
|---|---|
| Disks were lost after the first use, and some slot between the uses was ever logged as lost | The old one. It demanded a second count after a loss that was logged when both slots had been released, and forbade one whose first use came just after the restore, in a lost slot |
| The same, or the first use's slot is lost | That of `6e780f4e`. It mends only the second false alarm |
| Let the second use count or not, after any loss | No false alarm, but weaker. It was not built |
| **Replay the closes in the ledger's order**, and follow which checkpoints hold the token | The second use must count if its count began without the token, and must not otherwise. The lost slot must also be one that the lost disks held |

Seven orders of closes are each judged with and without the second count. `outside/judge` has a simpler form, since its rule only permits: the first use's slot must be logged as lost before the second's is closed.

## What changed in `outside/judge`
| Rule | On Raft | On nodes |
|---|---|---|
| A second charge, a close that is undone, a good token that is refused | Excused by a disaster | Never excused |
| A token's second use | Refused | It may be `saved`, and exactly one use counts |
| Whose disks excuse a lost slot | Its own group's | Any triple's, since any stores any shard's uploads |
| A charged release that stays pending | Its coordinator lost its disks, and said so | Any triple lost them, and its coordinator said so. The earlier port took any shard's word |
| Seals and floors | | Two new rules, from the ledger's records |

## What changed in `promises/`
| Check | The earlier port | Now |
|---|---|---|
| `well` | Asked nothing of a dead node's mates | Each must serve, and be ready if it ever was. That now holds for proposers too: *gone-for-good* had demanded that one is ready beside a dead mate, which it rightly no longer is |
| No `saved` while two keepers are out | Passed over any retry that was late by the clock | Passes over it only if its slot's close is in the log |
| *ledger-restores* | Ran only on Raft | Runs on both, with each one's numbers for its groups |
| *clocks* | Was expected to stall twice | Has no such excuse |

## What the first tour found
On four cores that it shared with eight simulations and a compiler, the tour never recovered from killing everything. Six nodes held 17,000 sockets, most calls to stores timed out, and 214 releases were overdue.

By reading, a count asked for 64 batches at once, each on a connection of its own, and asked one more node for each every 250 ms. After a timeout it began again with 64. The harness makes handshakes dear, since one thread of Python ends them all, but a starved node would do the same.
A count now begins with one batch, asks for twice as many as came, and goes back to one after a failure. That costs six more round trips for each segment that is read.

That was not enough. Both tours passed once, and we took the fault for mended. But the window still grew to 64 while reads were slow and had not yet timed out, and each of those was asked of all nine nodes.
So only the batch that a count needs is now hedged. A guess goes to the one store that last answered.

| Reading ahead | The first tour, on four cores of a shared machine | Sockets, with the proxies' ends |
|---|---|---|
| 64 at once, all hedged | Never recovered, at a load of 75 | 23,000 |
| A window, all hedged | Passed in 240 s at a load of 85. Never recovered at 76 to 330, or at 60 | 8,000, and 24,000 when it stuck |
| **A window, and no guess is hedged** | Passed in 138 s, at a load of 60 | At most 5,600, looking every ten seconds |

These are single runs. Any node may still take up a task whose owner answers late, and a call that finds no idle connection still opens one, with no limit.
