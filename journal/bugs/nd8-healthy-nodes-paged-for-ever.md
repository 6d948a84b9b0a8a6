# ND8: healthy nodes paged for ever, and four alerts could never fire

CN1 is the same bug. Two independent tests of `0a02a54c` found it.

**How it showed.** With the files of `tally monitoring`, TallyNoLeader fired after about 75 s, and nothing could end it.

**Cause.** The rules were written for Raft groups. Nodes have no leader, and lacked the metrics of TallyTooFewWitnesses, TallyUploadsLate, TallyMixedBuilds and TallyManyKeys.

**Fix.** Nodes export `tally_serving`, which TallyNoLeader takes in place of a leader, and three of those four metrics. They cannot count timely uploads once for each token until the hour has ended, and anyone can raise their count of
saved ones with copies. So TallyUploadsLate compares their late uploads with the last hour that was counted.

**Test.** Two cases in `deploy/alerts.test.yml`, and `metrics::nd8_*` in `ops/cli/tests/nodes`. `make outages` [plays nodes too, now](../every-role-every-sickness.md#outages-on-nodes).

**Cost.** Run `tally monitoring` again to get the new rules. The dashboard's panels of open uploads and of terms stay empty for nodes.
