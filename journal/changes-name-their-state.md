# Changes name the state that they were decided on

**The problem.** A front decides a change from its copy of the log and of the configuration, and writes it some milliseconds later. A person decides from a page that may be days old.
The ledger checked only that no other *job* had been logged, and only for a new job. So a rollback and a widening could both succeed, and leave a stage with no guard
([DC4](bugs/dc4-dc13-a-change-overtook-a-retirement.md)). A page could promote a model that it did not name ([WC1](bugs/wc1-wc2-an-open-page-changed-something-else.md)).

## Between a front and the ledger

| Option | Outcome |
|---|---|
| After a retirement, look again until nothing is live | Not built. `retire` had such a loop for renewals, and it missed amendments. It cannot stop a job that is logged after its last look |
| Refuse a write if the log has grown at all | Not built. Segments, closes and releases are logged all the time |
| Log all of a rollout's jobs in one commit | Not built. It needs a new route and a new command, which an earlier ledger would refuse during an upgrade, and it would still need the condition |
| **A basis: refuse a write if a job, a model, a retirement or a configuration has been logged since the front read** | Chosen |

A front takes its basis *before* it looks at anything. If the ledger then finds none of those entries after it, every later look saw the same state, so the front needs no snapshot.
The basis has two sizes, because the log and the configuration reach a front separately. With only the smaller, each of a request's entries would be refused once for the one before it.

The holder of the registers checks it, in the step that applies the command. It travels in a query, to the replica and on to the holder. So no route and no command is new, and an earlier ledger
passes over it and behaves as it always did. The guarantee begins once the ledger's replicas are upgraded.

Before it refuses, the ledger waits until what outdated the basis is witnessed. A front that decides again has then learnt something, and does not spin while the witnesses are down.

A change of several entries checks its premise again for each, and its stage comes last. Whatever stops half way leaves only jobs that measure rates, which no phone answers without a stage.
A rollback retires those with the rest, and the next start uses them or amends them.

Releases are no part of a basis. A verdict that turns between a promotion's check and its write is as if it had come a moment later.

## Between a caller and a front

`?seen=` names a job or a stage, and `state` and `verdict` a rollout's. They are in the query because bodies refuse unknown members, and an earlier front would then refuse a new console.

The first idea was one opaque hash of the state. With that, a repeat of a request that had succeeded could not be told from a stale one, and every request must be safe to repeat.
With the parts named, a rollback of the stage that was seen succeeds if that stage is rolled back already.

## What it costs

A write that nothing races takes the same requests as before. One that is outdated is decided again, and waits for the witnesses once more.

These are milliseconds through one front, on four cores of a busy machine: the median of five, and the worst. "Before" is a release build and "after" a debug build, run side by side, so the difference is a rough upper bound.

| | Before, no other jobs | After | Before, beside 40 | After |
|---|---|---|---|---|
| Create a job | 216, 384 | 231, 467 | 258, 260 | 262, 310 |
| Retire it | 61, 68 | 86, 96 | 85, 102 | 114, 139 |
| Start a rollout | 234, 540 | 260, 595 | 268, 274 | 291, 370 |
| Widen it | 113, 139 | 133, 144 | 129, 142 | 157, 175 |
| Take it back | 56, 88 | 76, 109 | 88, 95 | 73, 103 |
