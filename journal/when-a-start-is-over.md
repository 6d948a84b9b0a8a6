# When a start is over

## The problem
Each whole run of CI failed in one to four tests that usually pass. Most struck a cluster that served, but had not finished starting.
Users could do the same: a keeper passed `/readyz` as soon as it had copied its registers, while the nodes' segments still named its dead process.
A rolling restart that followed the manual could then stop a second keeper, and receipts with it.

## What ready means now
| Who says so | What it waits for |
|---|---|
| A keeper's `/readyz`, alone or in a witness | It has caught up, and for 4 s no writer's probe has named another process in its seat |
| `tally status` | No serving node, asked anew, reaches a keeper that its segment does not name |
| `tally up`, and `Cluster::wait_until_ready` | Also: all have read the log, each node has every key on its disk, its segment names every store, and its last one is sealed |
| `Cluster::wait_for_offer` | Also: today's and tomorrow's offers are witnessed, fronts reach every group, and relays have an offer |
| `Cluster::wait_until_planned` | The planner has found nothing to do for all that is logged, and the fronts have read that |

## Options for the keeper
- **Fail the node's `/readyz`.** The operator polls the server that was restarted, so it would not be seen. And a node learns of the restart only with its next probe, up to a second later.
- **Have the keeper look at its registers.** It does not read the log, so it cannot tell which segments are open, or whom they name.
- **A new request.** That changes the keepers' wire format for one hint.
- **A query on the probe that writers send anyway**, which was chosen. It costs no call. A keeper cannot know how many writers there are, so it waits 4 s after each start, and a node that is silent for longer is not waited for. No promise rests on this.

## Other races that were found
| Race | How it was found |
|---|---|
| A test demanded that 3,000 phones never show that 99% can answer. The share's deviation is about 4 points, so by calculation one run in fourteen does | Reading, after a failure whose output was lost |
| Two tests took a shard out of the configuration while running nodes could already give it keys | The same for one, and reading for the other |
| Tests logged a job and moved the clock at once. If the planner had not run yet, the job missed its first hour | Reading |
| A test's client moved to the second front after a 503, while its commands read the first | Reading |
| A test waited for the issuer's disk to show an archive, and killed keepers that might not have it | Reading |
| The SDK's tests freeze the cluster's clock while phones read the machine's, so they now wait out a midnight that is near | Reading |

A first guess at the noisy test was that JSON lost a float's last digit. It does not.

## What remains
The test in which the disks of the issuer and of two aggregators hang passes on Raft groups. On nodes, `tally status` did not name all three within two minutes, in two runs.
We guessed that an idle node has nothing to write, but restarting a keeper, so that each opens a segment, did not help. [The cause was found later](bug-an-idle-nodes-hung-disk.md).
