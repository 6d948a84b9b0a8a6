# Z1: `make planted-bugs` stopped after 14 of its 54 bugs

Found by the independent review of `998b8ca`.

**How it showed.** The run stopped with "it does not build". With the files restored by hand, 52 bugs were caught. `token-before-fsync` did not compile,
and `partial-left-out` broke other checks than the one that it named.

**Cause.** The patches had no context, and each was undone by applying it in reverse. A line that a patch only removed came back at its old line number,
which the code had long since left. `make test` checked only that the patches applied, which such patches nearly always do.

**Fix.** Every patch has context, and `planted-bugs/run` puts back copies of the files rather than reversing the patch.
`token-before-fsync` is planted in the issuer's new code. `partial-left-out` changes only small jobs, whereas `acknowledged-counted` reads the list of a large one.
It now names `noisy-totals`, which it broke in 72 of 93 cases.

**Test.** `every_planted_bug_still_applies_and_names_what_catches_it` refuses a patch without context.

**Cost.** A patch now goes stale when a line near it changes.

## The attempt to break it

`planted-bugs/run --simulator` planted and removed six bugs in a row, beginning with `inherited-frame-not-synced`, whose removal used to spoil the copy. It caught all six.

## The full run

Every patch has since been run, in batches side by side. [The list of batches](../planted-bugs.md#the-full-run-at-d87dfae) gives their commits. No control failed.

**One was missed.** With `receipt-before-fsync` planted, the workload `power-cuts` broke no promise. By our reading, [the watermark](k2-a-rollback-went-unseen.md) hides the bug there: a receipt now waits for the witnesses' syncs,
and that workload hangs their disks together with the aggregators'. The patch is unchanged. Its new workload, `group-power-cuts`, cuts the power of the aggregators alone. The group then finds that it lacks what the witnesses hold,
and reports a loss for which there is no excuse. That broke `releases-arrive` in three runs of three, and two runs without the bug passed. The simulator had caught the bug all along.

**One was caught only by luck.** About one seed in 140 of `lost-majority` caught `loss-reported-twice`. The new round `abandoned-disk`, which is among a deployment's defaults, rolls every disk back, lets the group recover,
and then brings back one disk of the abandoned history. It caught the bug in 16 seeds of 20.

**Eight were lacking.** T5 had none, and nor had V6, V6b, K18, K23c, O2b and R6, which concern lost data. They are `locks-depend-on-addresses`, `grace-runs-for-an-unread-offer`, `grace-runs-without-witnesses`, `withdrawals-not-read-back`,
`front-keeps-its-copies`, `past-readers-need-a-high-quorum` and `cold-starts-put-off-the-watermark`. The eighth, `loss-never-reported`, is aimed at the check of a lost majority in the replicas scenario.
