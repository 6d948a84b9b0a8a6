# SG1: nodes reported hours lost after single restores

**Open.** `fleets::known_issue_sg1_one_triple_loses_nothing` plays seed 5 on one triple. It passed three times, and failed at `d4794985` in a whole run of CI: 24 of 123 releases were `lost`, although the fleet had
never counted more than one disk as behind. No release was short. No node's log speaks of a loss.

The disks of nodes 1, 3 and 1 were restored at 4.6, 10.5 and 18.9 s. Node 2 was down from 5.6 to 10.9 s, and every server was killed at 16 s. The lost slots begin with the run's second, and only two releases had
settled by 20 s, so batches waited long to be counted.

A guess, which is not checked: node 1 called itself refilled while node 2 was down, or before it had all that node 3 had, and the fleet then took another disk.

## SG2
In the same run, the test that stops a node at each step of a release gave up waiting for one of its cuts. It too had passed three times. Either the release stalled, or the step had passed before the tap was set.

Both tests are unchanged, and run under `make known-issues` until their causes are found.
