# OP9, OP10, OP12, OP13 and OP15: a change of the groups that follows another

An independent test of `0a02a54c` found these. Each command assumed that no earlier change had left anything behind. No saved upload was lost.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| OP9 | After a drain, `upgrade --now` turned 52 of 54 phones away for two days | The group that was drained earlier counted as the one that a day had left | It hurries every drained group, so a day of only those stays whole |
| OP10 | A resumed upgrade gave one group two successors, and the other none | It skipped as many old groups as there were new ones | It pairs them by addresses and weight. Recording each predecessor would change the topology's format |
| OP12 | Adding a triple stopped the uploads of a drained one that was still on offer | A drained triple rested as soon as another was listed | It rests only while another has a segment open |
| OP13 | Nodes that were added ran the build of an upgrade that had been called off | The configuration kept that build for shards | The first shard in use sets it anew |
| OP15 | With no Raft group left, none could be added | Its watermark key was copied from another Raft host | The first gets a new key, certified by the log's seed |

**Tests.** `mishaps::op9_*` in `ops/cli/tests/commands`, and `draining::op1*` in `ops/cli/tests/nodes`. **Cost.** After OP9, a group that was drained without `--now` leaves early too, on a day that has a group of the new build.
