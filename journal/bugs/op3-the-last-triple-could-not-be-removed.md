# OP3: the last triple could never be removed

ND5 is the same bug. Two independent tests of `0a02a54c` found it.

**How it showed.** A triple was tried beside a Raft group, and drained. `tally group list` said that it could be stopped, and `tally group remove` refused for days, for fear of other groups' uploads.

**Cause.** A drained triple rests only if another is in use, so the last one opens a segment every hour. `remove` took any open segment for uncounted uploads.

**Fix.** Open segments do not count once every shard is drained and has closed every slot. Having the triple rest would have needed a second rule, since a resting node gives no verdicts.

**Test.** `removing::op3_*`, in `ops/cli/tests/nodes`. **Cost.** None.

## JN9: the guards had no test, and the list did not know them
`list` and `drain --wait` said "can be stopped now" of a triple that `remove` would refuse, because it stored another shard's uploads or counts. They now share its checks. Two gaps, found by reading, are closed too: a draft on
the triple keeps it, and every store must answer, where a majority might have been two empty disks. `removing::jn9_*` plays an open segment and a checkpoint. It does not play those two gaps.
